# 40. Two brokers that started once on unmounted volumes left a vnode dead, though every disk returned

**Showed:** Two of five brokers started empty after a power cut, and then with their disks. Another vnode then had no leader, for good.

**Found by:** the reviewer of operations, for the first list.

**Cause:** Both empty disks got their ids at once, and healthy vnodes were balanced onto them. They vanished together.

**Fix:** An empty disk does not get an id while a Raft group or a copyset of the old disk has no majority up (`DiskReplacement`). The root knows no segment, so the copysets stand for the ranges, until the absent disks are lost and the vnodes report no offline range. (Without that last step, a disk that was wiped just after the repair of another could wait for ever: seed 201072.) A disk is empty until it has been on the roster: the first fix went by the journal's length, which any start raises, so one restart defeated it. Nothing is balanced while any Raft group lacks a majority. The status names a broker that runs on another directory than its own.

**Test:** `UnmountedVolumesTest`, `DiskReplacementTest` and `ReplicaPlannerTest.nothingIsBalancedWhileAGroupLacksAMajority`.

**Cost:** A wiped broker waits while a partner is down, for up to `--lost-after` if no range is offline. Two lost disks that shared data are replaced under other ids. `Register` has two more fields, and the identity file one.

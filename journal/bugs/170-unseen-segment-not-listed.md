# 170. A segment that a recovery never saw could not be read when its broker returned

**Showed:** a range's last segment had copies only on lost brokers, and its vnode was [recovered](43-lost-vnode.md). The brokers returned and kept their copies, but no command listed or read them.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** a recovery records possible tails only for the segments that something mentions.

**Fix:** a broker's audit names its copies from before a recovery, and the vnode lists those that it does not know as orphaned tails. The audit runs when a broker starts or registers again.
The copies of a topic that was lost altogether are still kept and not listed, since an orphaned tail belongs to a topic.

**Test:** `RecoveryLossesTest.aCopyThatTheRecoveryNeverHeardOfIsKept`.

**Cost:** a field in `FindNeededCopies`.

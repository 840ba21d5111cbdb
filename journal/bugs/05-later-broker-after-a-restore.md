# 5. After a restore, one broker that had joined since the backup made all the others set their disks aside

**Showed:** Three restored brokers served. A fourth came up with its own directory, and no vnode had a leader again.

**Found by:** the reviewer of operations, for the first list.

**Cause:** The three adopted the fourth's map for its higher epoch, and then took its watermarks as proof against themselves. One peer's word could condemn any number of disks.

**Fix:** The rollback check compares disks both ways. A broker that is ahead of most of its peers stops, and says why. Until it has passed its own check it condemns nobody, and gives nobody its map. A broker that has passed never condemns half of the roster: the accused stops instead. A map is refused to a disk that is behind, and leader hints and Raft messages are ignored from a disk that the map does not name. None of this needs a step from the operator. The later broker has watermarks of all the others, since each of them, restarted after the backup, checked its disk with it.

**Test:** `RestoreAndLaterBrokerTest` and `RestoreOfALargeClusterTest`.

**Cost:** Protocol: `CheckDisk` and `PullMap` carry a disk's boots, up to 256. A disk that is behind no longer counts towards another broker's start.

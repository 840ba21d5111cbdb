# 194. A broker that was missed in a restore took the restored cluster down, if disks had been replaced since the backup

**Showed:** two of three disks were replaced after a backup, and a fourth broker joined. The three were restored, and served. The fourth started, all took its map, and no vnode had a leader again.

**Found by:** a tester of the operator's tools.

**Cause:** the fix of [5](05-later-broker-after-a-restore.md) needs watermarks of two restored disks. The fourth had never met two of them, and counted them by name as agreeing. Nothing checked that a later map descends from the one held.

**Fix:** the map lists the last 512 disks that have left the roster, and maps are evidence too.

- In the startup check a peer is also behind if its map is no later and has its disk where the asker's does not, or is later and has never had the asker's disk (`RollbackWitness`).
- A broker gives a later map to a disk that the map does not use only while most of the serving disks are up. Empty stand-ins do not count (`StartupRollbackCheck.giveMap`).
- A broker that has passed takes no map from a stranger while most of its own roster is up (`GossipMessenger`).
- A broker does not adopt a map that lacks it, and has never had some disk of its own roster. It stays out, and logs why (`ClusterMapStore`).

Three cases were left at first. In the worst, a missed broker passed its check with three emptied ones, which handed its map to the copies, and it had all three set aside.

- A broker that its own map does not use gives that map only to one that has none.
- A broker whose quorum rests on empty stand-ins serves, but has no disk set aside: an accused that is starting waits while an absent broker could settle it, and otherwise stops. It goes on with its check, and stops if most are behind.
- A broker with no working cluster asks a stranger for its root every 5 s. It stops if that root has a majority, and has never had a disk of its own roster (`RestoredRootCheck`). That covers a move to new machines, and the empty brokers that took a missed one's map.
- A disk stops if a later map has no record of it, whatever the era. The root registers no such disk, and no newcomer whose map is later than its own, or has such a disk.

A missed broker that is on a copy's own roster, and that serves when the copy starts, still has it set aside. That is no bug. The disks and messages are just those of one broker's restore, which must be set aside.
The copy has served nobody, its files are only renamed, and the restore can be repeated (`MissedBrokersTest.aCopyThatMissedBrokersSetAsideCostsNothing`). One that served while that broker was down is [109](109-rollback-without-a-witness.md).
Later brokers that are never stopped were [289](289-missed-brokers-use-the-copies.md), and a majority of them is [290](290-replaced-majority.md).

**Test:** `RestoreAfterReplacementsTest`. None of its tests loses 512 disks.

**Cost:** a broker must be emptied if a recovery of the root never heard that it had joined, or if 512 disks have left since it did. An old copy waits, and is not set aside, while half of its witness's peers are empty or away.
New fields in `Register`, `CheckDisk` and its reply, and up to about 6 KB in the map. A broker that is off the roster hears of no new map while half of the cluster is down. A disk that was replaced, and does not know it yet, no longer counts towards another broker's start.

# 194. A broker that was missed in a restore took the restored cluster down, if disks had been replaced since the backup

**Showed:** two of three disks were replaced after a backup, and a fourth broker joined. The three were restored, and served. The fourth started, all took its map, and no vnode had a leader again.

**Found by:** a tester of the operator's tools.

**Cause:** the fix of [5](05-later-broker-after-a-restore.md) needs watermarks of two restored disks. The fourth had never met two of them, and counted them by name as agreeing. Nothing checked that a later map descends from the one held.

**Fix:** the map lists the last 512 disks that have left the roster, and maps are evidence too.

- In the startup check a peer is also behind if its map is no later and has its disk where the asker's does not, or is later and has never had the asker's disk (`RollbackWitness`).
- A broker gives a later map to a disk that the map does not use only while most of the serving disks are up. Empty stand-ins do not count (`StartupRollbackCheck.giveMap`).
- A broker that has passed takes no map from a stranger while most of its own roster is up (`GossipMessenger`).
- A broker does not adopt a map that lacks it, and has never had some disk of its own roster. It stays out, and logs why (`ClusterMapStore`).

**Open:** a missed broker does not always stop. No fix has been tried for these three cases.

- Emptied brokers count by name towards its check. If they and it are most of the later cluster, and start before the copies, it passes, and they hand its map to the copies. With three copies among seven real brokers, one missed broker so had all three set aside, and the restore had to be made again. Copies follow likewise if most of the later cluster was missed, and runs.
- If the cluster has moved to new machines since the backup, it asks none of the restored brokers. It stays out, but runs on.
- A later map proves nothing once the restored cluster has recovered its root, or has lost 512 disks. Then only watermarks stop a missed broker.

**Test:** `RestoreAfterReplacementsTest`. Three of its tests are expected to fail, one for each open case. None loses 512 disks.

**Cost:** new fields in `CheckDisk` and its reply, and up to about 6 KB in the map. A broker that is off the roster hears of no new map while half of the cluster is down. A disk that was replaced, and does not know it yet, no longer counts towards another broker's start.

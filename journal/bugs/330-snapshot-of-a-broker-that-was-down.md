# 330. A snapshot of a broker that was down takes the map of brokers that a restore missed

**Showed:** on the simulator. After a backup of three brokers, one went down, and others joined. While it was still on the roster, the three were restored from snapshots of their volumes, and the later brokers ran on.
That broker started first, and took their map. The other copies can take it too, and the restore must then be repeated.

**Found by:** a developer, while fixing [318](318-copy-takes-a-missed-brokers-map.md).

**Cause:** the later brokers have no watermark of that disk, their map uses it, and it shows no sign of being a copy. So it is a broker that has been away.

**Fix:** `keel restore` gives the copies [a new cluster id](../cluster-ids.md), so they take no map from a missed broker, which stops.

**Limit:** an undeclared restore has no fix. It puts several old disks back at once, with no word of it, while other brokers run on.

1. Take a run with no restore, in which two brokers joined, the other two fail, and that broker returns. It is a majority with the later two, and must get their map, or two failures of five would stop the cluster.
2. Its disk is the same in both runs, and after a power cut it has no continuity proof in either. So the three see the same, and do the same.

A directory's stamp used to tell copied files from the original, though not a snapshot. It is gone, so the limit now holds for both.

**Test:** `MissedAfterReplacementsTest` has both runs, and `DeclaredRestoreTest` and `RestoreCommandIT` the command.

**Cost:** one more step in a restore.

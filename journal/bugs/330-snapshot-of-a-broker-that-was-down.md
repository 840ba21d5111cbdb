# 330. A snapshot of a broker that was down takes the map of brokers that a restore missed

**Showed:** on the simulator. After a backup of three brokers, one went down, and others joined. While it was still on the roster, the three were restored from snapshots of their volumes, and the later brokers ran on.
That broker started first, and took their map. The other copies can take it too, and the restore must then be repeated.

**Found by:** a developer, while fixing [318](318-copy-takes-a-missed-brokers-map.md).

**Cause:** the later brokers have no watermark of that disk, their map uses it, and it shows no sign of being a copy. So it is a broker that has been away.

**Open:** no full fix exists. Take a run with no restore, in which two brokers joined, the other two fail, and that broker returns. It is a majority with the later two, and must get their map, or two failures of five would stop the cluster.
The three see the same in both runs, and that majority can acknowledge records as in [290](290-replaced-majority.md).

The fix of 318 covers copies that show signs of it. Asking for its confirmation at every pull from a stranger was not built. It could help only where the missed brokers and that one are no majority, and would cost a request to every broker in plain joins.
So the operator must stop every broker, as the guide says.

**Test:** `MissedAfterReplacementsTest` has both runs. `norDoesItsSnapshot` is expected to fail.

**Cost:** none.

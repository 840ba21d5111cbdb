# 248. After a late rollback that took back a replica's move, a vnode stays under-replicated or has no leader

**Showed:** on the simulator, with five brokers. Two were lost and their replicas moved. Then two others died, and the fifth was [restored from before that](109-rollback-without-a-witness.md) as the first two returned.
With all five up again, 19 of 21 runs did not recover before the fix of [230](230-map-taken-back.md), and 11 after it.

**Found by:** a developer, while fixing 230.

**Cause:** the map and a group's log, or the logs of two of its replicas, name different voters.

**Open:** no fix has been built.

**Test:** `MoveTakenBackTest` is expected to fail.

**Cost:** none.

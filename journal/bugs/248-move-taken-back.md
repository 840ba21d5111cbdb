# 248. After a late rollback that took back a replica's move, a vnode stays under-replicated or has no leader

**Showed:** on the simulator, with five brokers. Two were lost and their replicas moved. Then two others died, and the fifth was [restored from before that](109-rollback-without-a-witness.md) as the first two returned.
With all five up again, 19 of 21 runs did not recover before the fix of [230](230-map-taken-back.md), and 10 after it.

**Found by:** a developer, while fixing 230.

**Cause:** in some runs the map lacks a move that the vnode's log has. In the others, by reading, the logs of two replicas name different voters; those were not traced.

**Open:** a prototype had each leader whose log has a move that the map lacks tell the root, which put that move into the map. Then 6 of the 21 runs failed, three of them with no leader.
It was left out: by reading, a newcomer has by then deleted its log under the second history's map, and would vote again as the same incarnation.

**Test:** `MoveTakenBackTest` is expected to fail.

**Cost:** none, since no fix is in the code.

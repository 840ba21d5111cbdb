# 248. After a late rollback that took back a replica's move, a vnode stays under-replicated or has no leader

**Now prevented** by [the restart rule](../own-raft-core.md): the group waits for the witness, and no second history begins. `MoveTakenBackTest` and `RandomMoveTakenBackTest` expect the move to stay. If a witness never returns, the status names it, and `cluster give-up` ends the wait. What follows describes the earlier repair, which is gone.

**Showed:** on the simulator, with five brokers. Two were lost and their replicas moved. Then two others died, and the fifth was [restored from before that](109-rollback-without-a-witness.md) as the first two returned.
With all five up again, 19 of 21 runs did not recover before the fix of [230](230-map-taken-back.md), and 10 after it.

**Found by:** a developer, while fixing 230.

**Cause:** there were two.

- The map lacked a move that the vnode's log kept. So the map named a replica that was no voter, and the log a voter that had deleted its Raft log.
- A witness that [has applied the other history](217-diverged-replicas.md) restarted its replica, unless it had applied only its snapshot. But a start also applies the log up to its last change of members but one. So after a move it restarted for ever, and its group, or the root, lacked a majority.

**Fix:** `DivergenceCheck` discards the log if it has applied no more than its start did. And a vnode's leader compares its log with the map (`VoterAudit`).
It undoes an unfinished move that the map lacks. If the voters differ, the root orders one move that replaces both odd replicas with a new incarnation (`VoterRepair`). If that is on the odd voter's disk, that voter is removed first.
Each step is an ordinary change of voters by the group's own majority, so a wrong report could only cause a needless move.

A prototype had put the lost move back into the map. It was left out, since the newcomer has by then deleted its log, and would vote again as the same incarnation.

**Left open then:** the repair needs a leader. A vnode that loses one of its two sound voters for good before the repair has none, and by the map it still has a majority, so no recovery is offered. That is allowed only once a second of the map's replicas is lost.
No fix was built: the root would have to recover a vnode on one voter's word, while most of its replicas are up.

**Test:** `MoveTakenBackTest` and `RandomMoveTakenBackTest`. `itIsServedOrCanBeRecoveredThoughOneWitnessNeverReturns` was expected to fail.

**Cost:** a broker looks at each vnode that it leads every 2 s, and sends nothing unless it differs. Protocol: one request.

# 60. Every replica that moved away stayed on its broker's heap

**Showed:** after ten moves there and back, all ten stopped state machines were still reachable.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** MicroRaft's timer for reports was set for 68 years, in the clock that all groups share, and stopping a replica cancelled nothing.

**Fix:** `MicroRaftExecutor.close` cancels all its timers.

**Test:** `StoppedReplicaTest`.

**Cost:** none.

# 217. After a late rollback was caught, a vnode's replicas stayed diverged, and new records were lost

**Now prevented** by [the restart rule](../own-raft-core.md): the group waits for the witness, and no second history begins. `ForkedHistoryTest` expects the wait, and then every record. What follows describes the earlier repair, which is gone.

**Showed:** records that were acknowledged up to 109 s after the restored disk had been set aside were missing from later reads. Which records a topic had changed with its vnode's leader, and one group stayed under-replicated.
On the simulator a leader also crashed, or none was elected.

**Found by:** a tester of the fixes of 109 and 180.

**Cause:** the rollback of [109](109-rollback-without-a-witness.md) forks a Raft group's history. The restored disk voted again in terms that it had forgotten, so both histories had entries of the same index and term, which Raft takes for equal.
And a follower never compares the entries that it has applied: it answered its leader with its own commit index.

**Fix:** a replica skips a random number of terms if another of its group has missed its broker's startup check (`TermGaps`). So the second history has other terms, and higher ones, and wins when the witness returns.
A follower acknowledges only what its leader has sent (MicroRaft's patch 31), and compares that with what it has applied (`DivergenceCheck`). On a conflict it starts again from its snapshot, or from nothing if that is wrong too.
In the second case it elects nobody that [would have lost to its old log](240-discard-leaves-no-leader.md).

**Left, as part of 109:** the first history may have skipped terms too, if a broker restarted in it while a replica was down. The second still wins if its machine did not know the disk and the first's did.
Otherwise chance decides which wins, and the other's records are taken back; and about once in a thousand such cases their terms coincide, as before.

**Test:** `ForkedHistoryTest`. Seven of its eight cases fail without the fix.

**Cost:** a start while another replica of a group is down costs that group an election, and 128 to 1,151 terms, or 8,192 to 16,383 if the cache file is missing. So terms, which show in tokens, can be large. None are skipped beyond [the end of a block](237-term-falls-after-a-crash-loop.md).
Format: one more kind of record in a Raft log.

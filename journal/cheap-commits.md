# Cheap commits

**Problem.** `coordinator-stampede` makes 30,000 commits a second over 64 vnodes. That is too few for any vnode to batch by itself, so each
commit had a ReadIndex round, an entry, three flushes and eight Raft messages nearly to itself. Every replica then built a new `Group`, which
lived for two seconds: just long enough for the collector to copy it. In a profile, G1's threads took as much CPU as the control loops.

**What was done**, with the Raft messages for about 1,000 commits on one vnode, in `CommitCostTest`. The root's heartbeats are included.

| Step | Commit | Messages |
|---|---|---|
| Before | b00e7f9 | 8,190 |
| No append that only carries a commit index (`EmptyAppendFilter`); commits wait for company, for up to 17 ms, on each vnode | 3a544a6 | not counted |
| They wait for up to 34 ms, for the whole broker (`CommitLinger`) | d9c54e7 | 557 |
| No round if a commit proposed in the last 250 ms has reached a majority (`CommitProposer`) | 1c6aa47 | 320 |

3a544a6 also raises committed positions in place, notes a sign of life with no new object, and keeps an entry's commands in one array.

**Who waits is decided by the member, not by the load.** A member gives up at most 1/32 of the time since its last commit. A rule by load alone
would slow a member that commits every batch and waits, whenever its broker was busy. In the test, such a member's commit took 2.6 ms of
simulated time with the pacing, and 2.2 before it, in the same crowd.

**Pacing each vnode by itself lost.** With three real brokers and 10,000 groups that committed every second, most batches held one commit, since
a vnode so often looked quiet, and each of those had a flush to itself. The brokers wrote 2,104 MiB, against 872 before, and 681 with one pacer for the
broker. These were single runs on four shared cores, and the journal changed to direct I/O before the last. Their CPU times were too noisy to quote. The
median collection fell from 83 ms to 25 and 26, and the heap after one from about 140 MiB to 75.

**The round cannot simply go.** The entry proves the term, so safety does not need it. But a woken leader would then have to answer "unknown"
where it now refuses. So the round is skipped only while the term is freshly proved, by the clock that keeps running through a pause. The clock
chooses between two right answers. A commit that is refused, or changes nothing, has no entry, and always has its round.

**Left alone.** Snapshots still come every 2,000 entries or megabyte of commands. With a thirtieth of a second to an entry, the bytes
now decide.

**Memory.** A broker with its share of `tidewater-one-machine` (5,000 topics, 15,000 groups, 5,000 streams and 1,700 connections) retained 40 MB
of heap in all, idle, by a class histogram at d9c54e7. No class held a tenth of that but byte arrays. Commits add about a megabyte of log for
each replica. So the control plane's state was not trimmed further.

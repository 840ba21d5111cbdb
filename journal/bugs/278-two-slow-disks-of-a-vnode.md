# 278. A vnode with two very slow disks takes minutes to move its segments off them

**Showed:** on the simulator, with seven brokers and twenty records a second. Both followers of a segment had fsyncs of 1.5 s, and both held replicas of the topic's vnode.
On 14 seeds the segment took 56 to 122 s to leave them, where a vnode with a fast majority needs under 30 s. Records waited for 20 to 60 s. On three seeds some sends passed their deadline, and on nine some descriptions of the topic failed.

**Found by:** a developer, when the fix of 249 changed which vnode a test's topic had. It is older than that fix, and is what is left of [213](213-every-disk-very-slow.md).

**Cause:** every commit of that vnode needs one of the slow disks, and under load one of its writes takes 4 to 15 s. The move needs two commits, one for each follower. It made up to five in turn:

1. The leader asked the writer to drop the second follower before the writer had heard who replaces the first. The writer refused, and the leader fell back on a roll, which takes two commits.
   So it did if it first named the one follower that had the last committed record.
2. The writer's request timed out after 5 s. Each repeat proposed the change again, and waited for its own commit.
3. A leader on a slow disk handed over, or stepped down once its disk was 8 s behind. The election and the new term's first entry cost a slow write each, and the successor needed the same disks.

**Fix:** a writer that awaits a replacement lets the leader ask again, a leader that is refused names the other unfit follower, and a repeated request waits for the first proposal. A leader that is only degraded hands over only if replicas that are not slow make a majority.
One whose disk lags steps down only for a majority that has flushed, or that a silent replica might complete.

| On 14 seeds, with Keel's own Raft core | The move, in seconds | The longest wait of a record |
|---|---|---|
| Before | 29 to 62 | 11 to 41 |
| With the first fix | 25 or 26; 47 to 49 under a slow leader | 11 or 12; 40 or 41 |
| And the second | 16 to 26; 47 to 49 | 8 to 10; 37 to 39 |
| And no handover | 16 to 26; 46 to 49, as the leader stepped down | 8 to 10; 28 to 38 |
| And no stepping down | 16 to 26 | 8 to 10 |

With fsyncs that vary from 1.2 to 1.8 s, 20 seeds took 15 to 39 s, and records waited for up to 16 s.
Fewer fsyncs were tried too. Saving the peers' watermarks only every 12 s made most moves 16 s, and giving those saves a quarter of the disk's time gained about 1 s. Both weaken the rollback check, so neither was kept.

The vnode itself stays on its slow disks, so its commits take as long as before. A segment is still rolled if it is large, or its first new follower needs over a round to catch up.
A slow leader can still lose its place. On seed 5, alone among seeds 1 to 12 of the second test, it did so with no handover for its slowness, and the last sends were acknowledged after 39 s. The cause was not traced.

**Test:** the second case of `SlowWriterTest.twoSlowDisksOfSevenAreDegradedThoughTheyFollowOneWriter`, and `aSlowLeaderMovesTheSegmentItselfIfItsSuccessorWouldNeedASlowDiskToo`.

**Cost:** a leader whose process keeps stalling also stays while a second replica is slow.

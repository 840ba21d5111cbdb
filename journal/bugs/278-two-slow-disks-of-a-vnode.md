# 278. A vnode with two very slow disks takes minutes to move its segments off them

**Showed:** on the simulator, with seven brokers and twenty records a second. Both followers of a segment had fsyncs of 1.5 s, and both held replicas of the topic's vnode.
On 14 seeds the segment took 56 to 122 s to leave them, where a vnode with a fast majority needs under 30 s. Records waited for 20 to 60 s. On three seeds some sends passed their deadline, and on nine some descriptions of the topic failed.

**Found by:** a developer, when the fix of 249 changed which vnode a test's topic had. It is older than that fix, and is what is left of [213](213-every-disk-very-slow.md).

**Cause:** every commit of that vnode needs one of the slow disks, and under load one of its writes took 4 to 12 s. Without any election, the move took 61 s.
Elections add to it. A leader that finds its own disk slow can hand over to the other slow disk, which is caught up since the log was idle, and is not yet known to be slow.
In the run that was traced, that replica took 7 s to flush its vote, and had a stale log by then. It lost, but its term deposed the leader, and the next election took 17 s.

**Open:** no fix has been tried. A better choice of successor would spare an election, but not the 61 s. That takes fewer fsyncs in turn for each commit, or Raft's writes going ahead of records on a slow disk.

**Test:** the second case of `SlowWriterTest.twoSlowDisksOfSevenAreDegradedThoughTheyFollowOneWriter` is expected to fail.

**Cost:** none.

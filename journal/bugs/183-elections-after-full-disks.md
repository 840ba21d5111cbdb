# 183. After every disk had been full, reads could time out for minutes

**Showed:** in `simulate`, seed 3000400 at 4b158c97 and 1ba2d6ed, on three brokers with slow disks. After `FullClusterCheck` the vnodes held about 80 elections, and the audit's reads timed out for two minutes.
An earlier build had stalled there for 50 s, and the read was then allowed to retry, which hid the bug.

**Found by:** the simulator.

**Cause:** on a full device each write takes its space from the reserve, and each release costs an fsync. `ReservedDisk` released only one buffer's worth at a time. So a checkpoint cost 76 fsyncs, and a
rewrite of the Raft logs up to 150, and both recur all the time on a full disk. The journal's groups took 1 to 3 s on every broker. Leaders stepped down for their slow disks, and votes came too late.

**Fix:** a write asks for as much again as its file has taken since its last flush, so the same checkpoint costs 6 or 7 fsyncs. That seed then holds no election but the restart's. The read no longer retries. Disks that really are so slow are [213](213-every-disk-very-slow.md).

**Test:** `FullClusterStallTest`, now a scenario.

**Cost:** a long write may take twice what it needs from the reserve, though never below its floor, until the reserve has grown again.

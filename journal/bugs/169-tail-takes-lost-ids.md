# 169. A recovery gave a failed writer's unacknowledged records the ids of others

**Showed:** a writer failed with a record that only it had. The next segment took a record at that position, and was lost with all its replicas and its vnode. After the [recovery](43-lost-vnode.md) the first record was read under the second's `id`,
so a reader that drops repeated ids dropped it. A partition that gives the vnode's leader and both followers to one side makes this by itself.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** a successor began at the sealed end, on positions that a longer copy had used too. With no trace of the successor, that copy cannot be told from one with acknowledged records.

**Fix:** if a seal leaves a copy that may be longer, the successor starts beyond all that the segment can hold, as after a revival. So a position is given to one record only, on any disk.

**Test:** `RecoveredPositionsTest.aFailedWritersTailTakesNoIdOfALostSegment`.

**Cost:** most failovers skip 2^29 positions. They skipped far more already once a replica had ever been restarted. So [181](181-tail-behind-a-cursor.md) can now happen in a cluster that never was.

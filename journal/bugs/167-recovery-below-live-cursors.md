# 167. A vnode's recovery could go on below live cursors, so a group skipped new records

**Showed:** an idle range failed over twice among brokers that had been restarted, and its vnode was then recovered from a survivor that had missed this. A reader was refused with `INVALID_CURSOR` for ever.
A group of another vnode got no error, and none of the new records. Random scenarios found it in 3 of 110 runs.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** each such failover leaves a [random gap](110-restore-under-wrong-clocks.md), and readers follow it to the next segment's start. A segment with no records has no copy. The [recovery](43-lost-vnode.md) allowed for one gap that it had not seen.

**Fix:** it goes on beyond 1,024 of the longest gaps, and then a random way, so that two recoveries from one backup use different ids too. A further attempt at the same recovery keeps that start.
The limit that remains is about 2,000 failovers of one range, with no record between them and none known to the survivor.

**Test:** `RecoveredPositionsTest.aCursorFromAfterManyIdleFailoversSkipsNothing`.

**Cost:** a recovered topic has the odds of bug 110 that any topic has after 2,000 gaps: one in 250,000.

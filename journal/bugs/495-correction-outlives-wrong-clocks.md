# 495. A writer stamped a record by clocks that had since been set right

**Showed:** on the simulator. Every clock was a year ahead, and was set right. Four seconds later a writer gave up its segment for its timestamps, and the successor's writer stamped the next record a year ahead again.
A start from a later time then gave that record too.

**Found by:** `WrongClockTest.aTimestampFromTheFutureIsNotInherited`, which failed on 2 of 24 seeds.

**Cause:** the successor's writer had polled while the clocks were wrong, less than [184](184-drift-while-quiet.md)'s 5 s ago. Opening the segment began a poll, but nothing waited for it, so the record raced with its answers.

**Fix:** a writer that would override its own clock waits for a poll that is due, for up to 50 ms (`TimestampClock.isStaleAfter`). All 24 seeds pass.

**Test:** `WrongClockTest.aCorrectionDoesNotOutliveTheWrongClocksThatItCameFrom`, which needs no race.

**Cost:** one round trip a second, on a broker whose clock is over a second off. A correction can still outlive its clocks by a second, or if no follower answers in time.

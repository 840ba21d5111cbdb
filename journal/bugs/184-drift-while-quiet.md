# 184. After a quiet spell a writer stamped records by clocks that had drifted

**Showed:** on the simulator. A writer's clocks ran a tenth slow for a quiet minute. Its next record was stamped 6 s early, and a start from just before that record left it out.

**Found by:** the authors of the documents, which admitted it.

**Cause:** a writer compares clocks only while it writes, and stamped the record before the comparison that the record began had ended.

**Fix:** if the last comparison is over 5 s old, records wait for the next, for up to 50 ms (`TimestampClock.whenCompared`).
The limit was 250 ms at first. A writer that was cut off then held its record for longer than `OrphanedTailTest` allows.

**Test:** `StrayClockTest`.

**Cost:** one round trip for a broker's first record after 5 s without any.
A stamp can still be off by the drift of 5 s, or if no follower answers in time. Promise C8 allows that, and only a comparison for every record could prevent it.

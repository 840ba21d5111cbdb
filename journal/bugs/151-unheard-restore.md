# 151. A named producer that meets no broker that it knew vouches for records that a restore took back

**Showed:** after the backup a producer dealt with one broker only, which did not return after the restore. The producer reported its number 1 as stored, and a successor's resend of it was acknowledged and dropped.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** only a broker that welcomed the client after the backup [can tell it of the restore](127-restore-and-a-running-name.md).

**Fix:** a producer keeps the last history that it was given, and its last acknowledged number in each later segment (`StoredEvidence`). Each look-up must bear that out, and the vnode checks it before it takes a report.
A sealed segment must have those numbers. An active one must have the same start, which [no other history shares](110-restore-under-wrong-clocks.md), and a writer whose boot has answered this leader. Otherwise the producer claims again, as if it had been told.

**Test:** `UnheardRestoreTest`.

**Cost:** a report to a new leader may wait for the writers that it names, and fails while one of their ranges is offline. Protocol: a field of `MarkStored`.

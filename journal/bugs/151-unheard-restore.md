# 151. A named producer that meets no broker that it knew vouches for records that a restore took back

**Showed:** after the backup a producer dealt with one broker only, which did not return after the restore. The producer reported its number 1 as stored, and a successor's resend of it was acknowledged and dropped.

**Cause:** only a broker that welcomed the client after the backup [can tell it of the restore](127-restore-and-a-running-name.md).

**Open:** nothing was built. The fix left to try: a report names the position of each range's last acknowledged record, and the topic refuses it unless it holds those positions. Since [110](110-restore-under-wrong-clocks.md), no other history has them.

**Test:** `UnheardRestoreTest`, whose second run is expected to fail.

**Cost:** none.

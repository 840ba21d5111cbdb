# 401. The lag of a hot key was an eighth of the truth

**Showed:** eight members on a topic without keys had 26,980 records to read, and a lag of 3,373. The metrics and `keel group lag` did not call it an estimate.

**Found by:** a trial as a new user.

**Cause:** the lag had split the topic, and the parent's segment counted by the share of the key space that had yet to read it.

**Fix:** replicas [scan or sample](../true-lag.md) the stretch that only some keys have passed (`RecordCount`). Every interface marks an estimate.

**Test:** `TrueLagTest.aHotKeyDoesNotSkewTheCount`.

**Cost:** such a measurement reads up to 1 MiB, or 8 MiB if batches are large.

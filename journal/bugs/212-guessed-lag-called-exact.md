# 212. A lag that was a guess was not marked as estimated

**Showed:** after a split, one member had passed the parent's segment and the other had not. A lag of 1,000 was given as 500, with `estimated: false`.

**Found by:** a tester of the operator's tools.

**Cause:** such a segment counts by the keys' share of it, as if records were spread evenly, and [105](105-lag-of-keys-with-no-records.md) marked only an unfinished search.

**Fix:** such a count is marked as estimated. [401](401-lag-of-a-hot-key.md) later replaced the share by a scan.

**Test:** `CommittedCursorLimitsTest.aLagIsExactOrIsCalledEstimated`.

**Cost:** a second search of the topic's index in a measurement.

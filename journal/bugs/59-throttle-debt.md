# 59. The history throttle ran up a debt that time did not repay

**Showed:** Five minutes after many short reads, a read of 2 MB took 26 s.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** Every read from disk was charged, but the bucket was refilled only while a lagging stream waited, and then by a second's worth at most.

**Fix:** `HistoryThrottle` refills at each charge too, and its debt is at most a second's worth.

**Test:** `HistoryThrottleDebtTest`.

**Cost:** None.

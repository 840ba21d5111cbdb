# 33. A group with records to read had a lag of 0

**Showed:** `group describe` and the lag metrics showed nothing if the topic had been made again, or if the records were in an offline range.

**Found by:** the reviewer of operations, for the first list.

**Cause:** The refusal of the old id was taken for no lag, and an offline range was counted as empty.

**Fix:** A topic that was made again is measured from its beginning. An offline range is measured at its surviving copy. That copy may be short, so the lag is then marked as estimated, in every API, and the metrics keep their last figure in place of a 0.

**Test:** `FalseZeroLagTest` and `OfflineRangeTest`.

**Cost:** A new field in the lag, and a new request between brokers.

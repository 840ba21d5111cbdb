# 200. A forged cursor can cover an offline range's unacknowledged records

**Showed:** a writer took a record, and lost both followers before it was acknowledged. A member's commit of a cursor that was made by hand, beyond that record, was ok. If the record is kept, the group never gets it.

**Found by:** a developer, while fixing 173.

**Cause:** since [173](173-offline-range-and-another-gateway.md) the surviving copy vouches for every position that it holds. It does not know which of its last records were acknowledged.

**Open:** the cursor covers only records that were already written, and never a later one, and Keel gives out no such cursor. To refuse whatever the survivor cannot prove would bring back 173, which stops honest members.
The fix is for a member's cursor to carry its writers' [signed ends](104-commit-from-the-future.md) from one gateway to the next, at about 30 bytes for each range. That has not been built.

**Test:** `SignedEndTest.anOfflineRangeVouchesForNothingThatWasNeverAcknowledged` is expected to fail.

**Cost:** none.

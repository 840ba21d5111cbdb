# 105. A group that had committed every record could have a lag above zero

**Showed:** After a split, one member's keys had no record in the parent's segment, so it never committed. The lag stayed at 1, and its age grew.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** For a segment that a cursor has passed with only some keys, the lag is the other keys' share of its records.

**Fix:** A measurement first moves its copy of the cursor to the next record of those keys, which a replica scans for (`FirstRecordSearch`). It scans about 16 MiB at most, and the next measurement goes on from there.
Until the search has ended the lag is marked as estimated. Behind a real record, the count in such a segment is still a share.

**Test:** `CommittedCursorLimitsTest`.

**Cost:** A new request between brokers, and a read of 16 KiB for each such segment in a measurement.

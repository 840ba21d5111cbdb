# 105. A group that has committed every record can have a lag above zero

**Showed:** After a split, one member's keys had no record in the parent's segment, so it never committed. The lag stayed at 1.

**Cause:** For a segment that a cursor has passed with only some keys, the lag is the other keys' share of its records.

**Open:** No fix was tried. An exact figure needs a scan of the segment at each measurement, and a commit on the member's behalf would move a cursor that its holder has not committed. A member that commits its empty deliveries too does not meet this.

**Test:** `CommittedCursorLimitsTest` is expected to fail.

**Cost:** None.

# 219. After a vnode's recovery, a start from a time gave older records, and a false `CURSOR_EXPIRED`

**Showed:** a segment was lost with all its copies and its vnode. A reader from a time within the next segment was told `CURSOR_EXPIRED`, and after skipping got that segment from its beginning. A group made from that time would bill those records again.

**Found by:** a tester of the fix of [171](171-silent-loss-at-the-end.md).

**Cause:** the [recovery](43-lost-vnode.md) dated a missing segment by its successor's last record. A start from any earlier time was moved back to the gap.

**Fix:** a descriptor gives each predecessor's last timestamp, so the gap has the true one.

**Test:** `RecoveryLossesTest.aStartFromATimeIsToldOfALostSegmentOnlyIfThatReachedTheTime`.

**Cost:** format: a field of `Predecessor`, about 7 bytes in each descriptor.

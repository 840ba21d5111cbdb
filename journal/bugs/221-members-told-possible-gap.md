# 221. Members that had certainly missed a record were told `POSSIBLE_GAP`

**Showed:** retention had overtaken a group of two, and both were told `CURSOR_EXPIRED`. After their topic's vnode was recovered both were told `POSSIBLE_GAP`, while a reader from the same cursor was still told `CURSOR_EXPIRED`.

**Found by:** a tester of the fix of [150](150-expiry-with-no-copy-left.md).

**Cause:** where no copy says which keys a segment had, a loss is certain only for a cursor with all of them. Each member had half.

**Fix:** a topic's layout lists such floors, and its gaps, among its `SharedFloor`s. So a group keeps their keys with one member until it has passed them. A new one raises the layout's version.

A member that gets there before its coordinator has the new layout, which takes up to 10 s, is still told `POSSIBLE_GAP`. So is a reader or member that reaches a lost segment with some keys before the others. That answer is true, and stops it too.

**Test:** `LostSealedSegmentTest.aGroupThatSharesItsKeysIsToldThatTheLossIsCertain`, and `CursorExpiryTest.aGroupThatIsBelowItOnAllKeysIsToldSoThoughItHasTwoMembers`.

**Cost:** a group that is behind a lost segment reads that segment's keys with one member until it has passed it.

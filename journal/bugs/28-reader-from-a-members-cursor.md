# 28. A reader that started from a member's cursor silently left out the other keys

**Showed:** It got three of six later records, and no error.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** Only a group's start checked that a cursor covers every key.

**Fix:** `DecodedCursor.in` checks that for every start, and refuses with `INVALID_CURSOR`.

**Test:** `MemberCursorReadTest`.

**Cost:** None.

# 46. A member behind a gateway never got past a long history of other keys

**Showed:** Behind 800 MB of other keys, every fetch failed with `UNAVAILABLE` after 9 s, with all brokers well.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** A poll that had not caught up 8 s after its wait failed, though its cursor had moved all the time. The next fetch began at the old place.

**Fix:** 4 s after its wait, a gateway's poll whose cursor has moved is answered with no records and that cursor. Only one that has not moved fails. The library's own polls [must not do that](113-empty-page-before-the-end.md).

**Test:** `LongScanFetchTest`.

**Cost:** None.

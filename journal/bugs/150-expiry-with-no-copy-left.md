# 150. Keys that had no record in a deleted segment were called expired, if all its copies were gone

**Showed:** a range was split, and all three copies of its parent segment were lost. After retention a cursor that had read that segment's only record was told `CURSOR_EXPIRED`, for the other half.

**Found by:** the authors of the documents, which admitted it.

**Cause:** only the records say which keys a segment had. Without them [the floor](29-expiry-while-replicas-are-away.md) is raised for all its keys, and every cursor below it was called expired.
So was a cursor for only some keys of a gap, or of a segment that a recovery found deleted.

**Fix:** the `Floor` keeps what is exact apart from what is assumed. A cursor is told `CURSOR_EXPIRED` only if it is below the exact part, or below such a segment's end on all its keys. Otherwise it is told [`POSSIBLE_GAP`](171-silent-loss-at-the-end.md), which is true.

It cannot be left untold. Once the copies are gone, this history and one in which that half had a record are the same everywhere. A split may come years after a seal and fall between any two keys,
so to know beforehand would take every key's hash in the vnode's memory.

**Test:** `CursorExpiryTest.keysThatMayHaveHadNoRecordInItAreNotCalledExpired`, which replaces one that asked for no error at all, and `FloorTest`.

**Cost:** such a reader must still skip. Format: a field of `Expire`, and a snapshot item for each floor that is not exact.

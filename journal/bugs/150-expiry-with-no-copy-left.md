# 150. Keys that had no record in a deleted segment are called expired, if all its copies were gone

**Showed:** a range was split, and all three copies of its parent segment were lost. After retention a cursor that had read that segment's only record was told `CURSOR_EXPIRED`, for the other half.

**Cause:** only the records say which keys a segment had. Without them [the floor](29-expiry-while-replicas-are-away.md) is raised for all its keys.

**Open:** once the copies are gone, this history and one in which that half had a record are the same everywhere, and silence would hide a gap in the second. To know it beforehand, each seal would have to record
the last position of every slice, also of those that later splits make, which is unbounded. The slices known at the seal could be recorded, which would narrow the bug; that was not built.
A split may come years after a seal and fall between any two keys, so an exact answer needs every key's hash in the vnode's memory. Short of that, one of two promises breaks, and a gap is never hidden.

**Test:** `CursorExpiryTest.keysThatHadNoRecordInItHaveNotExpired` is expected to fail.

**Cost:** none.

# 12. The tail of a broker that returned after two days went unreported

**Showed:** after a revival, the broker was called `drained` while it held the last copy of acknowledged records.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** Only a pending `CompleteCopy` could record a tail, and the vnode drops the tasks of a disk that has been away for a day.

**Fix:** That of [20](20-dismissed-tail-returns.md). Forgetting a disk leaves its possible tails.

**Test:** `LateOrphanedTailTest`.

**Cost:** the entries of a disk that never returns stay until their topics are deleted.

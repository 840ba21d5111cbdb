# 182. A journal that decoded wrongly exhausted the heap, where it should have been named

**Showed:** in `bin/fuzz disk`, as an `OutOfMemoryError` at a start. It needs wrong contents behind a correct checksum.

**Found by:** the fuzzer of disks.

**Cause:** the fix of [43](43-lost-vnode.md) stores a descriptor with each copy. The journal and the catalog allocated its length before checking it.

**Fix:** both check it against the bytes that are there (`SizedBytes`).

**Test:** `ChangeFormatTest`. The input is in the fuzzer's corpus.

**Cost:** none.

# 67. A stranger's pings on a few thousand connections exhausted the heap

**Showed:** 24 million frames waited between the I/O thread and the data loop.

**Found by:** the reviewer of security, for the first list.

**Cause:** `HandoffQueue` bounded batches and not their size, and let one through after a second anyway. A hello without a token earned a client's place for ever.

**Fix:** A batch leaves once it holds 8 MiB of heap, and the I/O thread waits for as long as four are in flight. A connection stays half-open until its token is accepted, so it is read only up to 16 KiB and closed within 10 s. One whose token is revoked is closed 10 s later.

**Test:** `ReadAheadTest` and `StrangersTest`, which replace `FrameBacklogIT`.

**Cost:** none was measured.

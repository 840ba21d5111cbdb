# 157. A write that kept failing for space drained the reserve in tiny steps, each with an fsync

**Showed:** in a simulated run, a broker's writes all failed for a second while its flushes were slow. Its journal then flushed nothing for over 40 s, and its replicas stayed behind.

**Found by:** the simulator.

**Cause:** `ReservedDisk` gave up only the write's own size, and a little more, before each retry. Where that does not help, as on a copy-on-write file system, one write cost thousands of fsyncs.
The simulator makes it worse than a real disk would, since a task sees the fault for all of them.

**Fix:** each further release is twice the last, so one write makes about thirty at most.

**Test:** `RefusedWritesTest`.

**Cost:** a write that needs several releases may give up twice what it needed, until the reserve has grown again.

# 58. Python's producer deadlocked if a future's callback sent

**Showed:** A callback sent a failed record again while the buffer was full. Every later `send` and `flush` hung.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** Callbacks run on the producer's thread, which alone frees the buffer.

**Fix:** A batch's bytes are freed before its callbacks run. On any producer's thread, `send` never waits, and `flush` raises. Closing wakes the senders that wait.

**Test:** `SharedProducerTest` in `test_progress.py`.

**Cost:** Records that callbacks send may exceed the buffer.

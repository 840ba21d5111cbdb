# 19. Python's `flush` returned normally for a record that had failed

**Showed:** Two threads shared a producer. Both records were refused, and only one `flush` raised.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** The producer kept one failure, which the first flush took.

**Fix:** A failure is kept for the thread that sent the record, for each flush that is waiting for it, and for the next flush of any thread.

**Test:** `SharedProducerTest` in `test_progress.py`.

**Cost:** None.

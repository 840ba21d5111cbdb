# 263. After a vnode's recovery, retention by size counted a failed writer's tail as kept

**Showed:** on the simulator, with 10,000 bytes to keep. The first of a topic's three short records was deleted, since the only copy left of the second had an unacknowledged tail of 20,000 bytes.

**Found by:** a developer, while fixing 257.

**Cause:** a recovery took a segment's size from its shortest whole copy, even if that reached beyond the segment's end.

**Fix:** it reads such a copy up to the end, and adds up the batches.

**Test:** `RetentionAfterRecoveryTest.aFailedWritersTailDoesNotCountAsKept`.

**Cost:** a recovery reads each segment of which every copy has a tail.

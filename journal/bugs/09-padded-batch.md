# 9. A padded zstd batch made acknowledged records unreadable, or jammed its range

**Showed:** After twenty batches of 2 KiB, each padded to 900 KB with a frame that zstd skips, no reader got past them. One that filled a frame could not be replicated, and every later record timed out.

**Found by:** the reviewer of security, for the first list.

**Cause:** The writer checked only the decompressed records. Reads and flow control count that length, so one delivery outgrew a frame.

**Fix:** `ProducerDeduplicator` refuses a batch that is longer compressed than plain. So the plain length bounds what is stored and sent.

**Test:** `PaddedBatchTest`.

**Cost:** none. The libraries never send such a batch.

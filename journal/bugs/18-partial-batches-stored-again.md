# 18. One range's outage made librdkafka store the rest of each batch again

**Showed:** during an outage of some of a topic's ranges, 196 of 659 acknowledged records were stored up to three times.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** the listener stored the part of a batch whose ranges were up, and failed the batch. After each timeout the producer numbered the same records afresh.

**Fix:** `WriterCheck` asks the vnode whether all of a batch's keys have a writer before any record is sent, and a batch waits behind one that is overdue.
The batches that are in flight at the moment when a range fails can still be stored in part. The fix of bug [102](102-batch-in-flight-stored-again.md) keeps those from being stored again.

**Test:** `IdempotentProduceTest.noPartOfABatchIsStoredTwiceThoughOneOfItsRangesIsDown`.

**Cost:** a look-up before a batch, whose answer is trusted for 100 ms. Batches that take over 20 ms are no longer pipelined. An idempotent Kafka producer needs its topic's vnode.

# 102. A Kafka batch whose outcome was unknown was stored again when the producer renumbered it

**Showed:** first as what remained of [18](18-partial-batches-stored-again.md): a batch in flight when one of its ranges fails is stored in part. But any lost answer will do. With librdkafka 2.0.2, `message.timeout.ms=3000`, `linger.ms=1000`
and ten freezes of all brokers for about that timeout, 453 records that the application was told were *delivered* were stored twice. Under the same freezes a Kafka 4.4 broker stored 96 such records twice.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** librdkafka times records out one by one. After the first, it sends the rest of its unacknowledged records under a new epoch and new numbers, whether or not they may be stored. Kafka's Java producer does so after another batch has failed for good.

**Fix:** no answer stops the renumbering, but the listener can recognize it. What is renumbered is always the end of what was sent, at most five batches, and a record keeps its timestamp. So before it stores a batch, the listener
notes a fingerprint of its last record in the topic's vnode, which keeps five [for each listener](193-unacknowledged-at-an-old-leader.md) (`RecentBatches`). A new epoch's first batch that contains a noted record fails for good, and none of it is stored.
It is not dropped and acknowledged, since its other records may be new. The producer reports those records as failed, and goes on. The same ten freezes then left no record stored twice.

This relies on a producer that renumbers putting what is left of one batch into one batch, as it does when it fills each batch from its queue.

**Test:** `IdempotentProduceTest.noPartOfABatchIsStoredTwiceThoughOneOfItsRangesIsDown`, and `storedRecordsThatComeUnderNewNumbersFailAndTheProducerGoesOn`.

**Cost:** a second Raft entry for each idempotent batch, before its records. New records that share a batch with a repeated one fail too, and so does a new epoch's first batch if it has a record that equals a noted one, timestamp and all, [though not for ever](163-equal-record-refused-for-ever.md).
A new request and command, and up to 200 bytes more for each name of a Kafka producer.

# 102. A Kafka batch in flight when one of its ranges fails is stored in part, and again if the producer renumbers it

**Showed:** it is what remains of [18](18-partial-batches-stored-again.md). It needs a range that fails within about 100 ms of a batch, and stays down for longer than the producer's delivery timeout. No run with librdkafka has met it since.

**Cause:** ranges store their parts of a batch independently. Once one record has timed out, the producer sends the others under a new epoch and new numbers.

**Open:** asking for every key's writer first, and holding batches behind an overdue one, narrowed it to the batches in flight. The listener cannot close it: Kafka's protocol has no answer for half a batch,
and a renumbered batch is, byte for byte, what an application would send that had published equal records again. Dropping it by its content could lose those. Storing a batch in all its ranges or in none would need transactions,
and a batch whose outcome is unknown would still be renumbered, as it is with Kafka's own brokers. A producer without a delivery timeout (`message.timeout.ms=0` in librdkafka) never renumbers.

**Test:** `IdempotentProduceTest.noPartOfABatchIsStoredTwiceThoughOneOfItsRangesIsDown[2]`, expected to fail.

**Cost:** none.

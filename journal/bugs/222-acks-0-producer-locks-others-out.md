# 222. After a broker's restart, a Kafka producer with `acks=0` locked out the topic's other producers

**Showed:** a producer with `acks=0` began while its leader was down, and stayed at the stand-in. On the healthy cluster a second one, of the same library and without idempotence, then had 0 to 133 of about 290 records acknowledged.
Two with `acks=0` lost 7% of their records, and nobody was told.

**Found by:** a tester of the fix of [166](166-change-of-leader-reorders.md).

**Cause:** that fix gave all producers of one topic and client id one name, which the listeners took from each other. Each batch at the stand-in took it back, and each taking fenced the other listener's records.

**Fix:** that fix of 166 was undone. With its successor, [leader epochs](../kafka-leader-epochs.md), no batch replaces a fit leader, and the metadata names the stand-in to both producers.

**Test:** `PlainProduceTest.aProducerThatBeginsAfterALeadersReturnHarmsNoOther`, and `batchesAtAnotherListenerNeverMoveTheLeadership`.

**Cost:** a broker that returns does not get those producers back.

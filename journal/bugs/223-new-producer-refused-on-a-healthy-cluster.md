# 223. A new Kafka producer on a healthy cluster had its first record refused

**Showed:** a producer without idempotence ran and exited during a broker's restart. Later a new one with the same default client id sent a record. kafka-python, which does not retry, failed it. The Java producer retried, and so reordered its records.

**Found by:** a tester of the fix of [166](166-change-of-leader-reorders.md).

**Cause:** with that fix a listener that took a client id's name from another refused the connections that it had by then. It took the name only when a batch came, so it always refused that batch.

**Fix:** as for [222](222-acks-0-producer-locks-others-out.md).

**Test:** `PlainProduceTest.aNewProducersFirstRecordIsStoredThoughTheLastUsedAStandIn`.

**Cost:** that of 222.

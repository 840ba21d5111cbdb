# 133. After a restore of all brokers, an idempotent Kafka producer was refused until its delivery timeout

**Showed:** in `checks/clients --faults restore`, seed 310805. Kafka's Java producer stored nothing for 120 s, and librdkafka nothing until the run ended. All other clients went on within 6 s.

**Found by:** the tester who ran the outside checks.

**Cause:** the restored vnode has an earlier number below which all is stored. The producer's next batch begins beyond it, so the fix of [3](03-kafka-gap-loses-records.md) refuses it with an error that clients retry.
The batches in between were acknowledged, and never come again. Only a timeout makes the producer begin a new epoch.

**Fix:** that of [131](131-kafka-producer-after-a-restore.md), which is the same bug. librdkafka then still waited 40 to 50 s. The listener closed the connection at each batch that came behind the refused one,
and the client waited 10 s to reconnect, five times over. Such a batch is now refused with the connection left open, unless it comes again without the one that failed.

**Test:** `IdempotentProduceTest.aProducerThatOutlivesARestoreGoesOn`, and `batchesBehindAFailedOneCloseTheConnectionOnlyIfThatIsNotSentAgain`.

**Cost:** none.

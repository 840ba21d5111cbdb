# 131. After a restore of all brokers, a Kafka producer that kept running was told to retry for ever

**Showed:** on the simulator, a batch behind numbers that the topic lacks was refused each time with an error that clients retry. So the producer stalled until its records timed out, or for ever if it had no timeout.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the check for [gaps](03-kafka-gap-loses-records.md) expects the producer to send what is missing. After a restore that has been acknowledged, and never comes.

**Fix:** a producer resends from its first unacknowledged batch. So the vnode's leader makes the fifth refusal in a row of one batch final, and says why (`LastingGaps`). The producer reports that batch as failed, and goes on in a new epoch.

**Test:** `IdempotentProduceTest.aBatchBehindAGapThatIsNeverFilledFailsAndTheNextEpochIsStored`.

**Cost:** none.

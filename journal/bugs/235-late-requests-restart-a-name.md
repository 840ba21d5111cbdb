# 235. Two late requests stop an idle KafkaJS producer for good

**Showed:** on real brokers, twice in two trials, with an idempotent producer and default settings. A proxy held back the attempts of one send, which was given up, and the next was acknowledged under its number.
Two of those attempts then arrived 11 s apart, with no send between. Every later send failed with `UNKNOWN_SERVER_ERROR`. After one late request, all succeeded.

**Found by:** a tester of the fix of [225](225-kafkajs-never-recovers.md).

**Cause:** `AbandonedBatches` takes the late requests for a producer that insists, and the name restarts at their number. The producer's next number then leaves a gap, and KafkaJS never begins a new epoch.

**Open:** no fix has been tried. A restarted name could still take a claim at the number that it had reached.

**Test:** `IdempotentProduceTest.lateRequestsDoNotStopAProducerThatHasGoneOn`, which is expected to fail.

**Cost:** none, since no fix is in the code.

# 235. Two late requests stopped an idle KafkaJS producer for good

**Showed:** on real brokers, twice in two trials, with an idempotent producer and default settings. A proxy held back the attempts of one send, which was given up, and the next was acknowledged under its number.
Two of those attempts then arrived 11 s apart, with no send between. Every later send failed with `UNKNOWN_SERVER_ERROR`. After one late request, all succeeded.

**Found by:** a tester of the fix of [225](225-kafkajs-never-recovers.md).

**Cause:** `AbandonedBatches` takes the late requests for a producer that insists, and the name restarts at their number. The producer's next number then left a gap, and KafkaJS never begins a new epoch.

**Fix:** the name remembers where its last batches ended. A claim that begins at one of those ends restarts it there, at once.
A late batch may meanwhile be stored, and reach past the producer's number. So any batch that shares numbers with another now counts as kept out, and not only one that begins at the same number.

**Test:** `ReusedNumbersTest.lateRequestsDoNotStopAProducerThatHasGoneOn`, and `norDoesALateBatchThatIsStoredAndReachesPastItsNumber`.

**Cost:** late requests still restart the name, at [the cost of that](231-given-up-batch-stored-twice.md). If one of them is stored, sends can fail for 10 s.

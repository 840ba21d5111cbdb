# 193. Batches that Kafka's Java producer had in flight at an old leader were stored again under new numbers

**Showed:** against a stand-in for two brokers, Kafka's Java producer 4.4 had five batches unanswered at the old leader while the new one acknowledged eleven more. The next failed for good, and after its timeout the producer sent the five again in a new epoch.
Given that sequence on the simulator, Keel stored them twice.

**Found by:** a review of the fix of 125, and reproduced by a developer.

**Cause:** the fix of [102](102-batch-in-flight-stored-again.md) notes a producer's last five batches. But the limit of five in flight holds for each broker, and since [125](125-node-0-flips.md) a leader can change while the old connection lives on.

**Fix:** `RecentBatches` keeps five for each of the last three listeners, and five more that were resent to another listener.

**Test:** `IdempotentProduceTest.soDoThoseThatAnEarlierLeaderStored`.

**Cost:** up to 1 KiB for the name of a producer that has used three listeners. One that goes through four within one request timeout, and then renumbers, is not covered. [163](163-equal-record-refused-for-ever.md)'s twenty failures became thirty.

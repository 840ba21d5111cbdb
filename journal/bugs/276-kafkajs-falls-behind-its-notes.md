# 276. After one paused broker an idempotent KafkaJS producer never sent again

**Showed:** on real brokers. One was paused for 40 s, and the producers refreshed their metadata meanwhile. Each sent batches of 50 in a loop, and one record a second beside them.
Seven of sixteen, and five in a second run, then failed every send with `UNKNOWN_SERVER_ERROR` for the 100 s that were left. Without the pause none did. Nothing was lost or stored twice.

**Found by:** a tester of the fixes of the Kafka listener.

**Cause:** a batch of 50 times out at the frozen listener after later ones have been stored through another, and KafkaJS takes 50 off its counter. That then points into a batch of which only the first hash is kept, or at a number whose note is gone.
`RecentBatches.rivalOf` finds no rival, so the 10 s of [225](225-kafkajs-never-recovers.md) never begin, and each batch fails as one that cannot be compared. KafkaJS never begins a new epoch.

**Fix:** that of [274](274-kafkajs-resend-under-new-numbers.md). The leader's node id never changes, so the later batches wait for the first, and the counter never falls below an acknowledged batch.

**Test:** `KafkaJsFailoverTest.itGoesOnAfterABatchHasTimedOutAtTheLastLeader`. It replaces a test that sent the later batches whatever the metadata said.

**Cost:** that of 274.

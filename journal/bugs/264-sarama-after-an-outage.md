# 264. After a long outage an idempotent Sarama producer never sent again

**Showed:** with Sarama 1.22.1, after two of three real brokers had been down for 25 s. Ten of ten producers then failed every send. Beside one Kafka 4.4 broker that was down as long, six of six went on.

**Found by:** a developer, while fixing [245](245-resend-cut-differently.md).

**Cause:** Sarama numbers a record, fails it when it finds no leader, and goes on beyond it in the same epoch. That leaves a gap. Each later batch has higher numbers, so the fix of [243](243-kafkajs-after-a-restore.md), which waited for one claim to last, never acted.

**Fix:** the minute now runs while the refused claims stay or rise, and none of the gap is filled (`LastingGaps`). A producer that goes back may still fill its gap, so then it begins afresh.

**Test:** `RecutResendTest.itGoesOnBeyondNumbersThatItNeverSent`, and `butAGapThatWasFilledDoesNotCountTowardsTheNext`.

**Cost:** sends fail for that minute. Four of four producers with one sender then went on.
With eight senders on one `SyncProducer`, six of six still stopped. That was [279](279-sarama-hangs-at-a-failed-batch.md), since whose fix Sarama 1.22 does not wait that minute.

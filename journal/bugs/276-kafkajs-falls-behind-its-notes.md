# 276. After one paused broker an idempotent KafkaJS producer never sends again

**Showed:** on real brokers. One was paused for 40 s, and the producers refreshed their metadata meanwhile. Each sent batches of 50 in a loop, and one record a second beside them.
Seven of sixteen, and five in a second run, then failed every send with `UNKNOWN_SERVER_ERROR` for the 100 s that were left. Without the pause none did. Nothing was lost or stored twice.

**Found by:** a tester of the fixes of the Kafka listener.

**Cause:** a batch of 50 times out at the frozen listener after later ones have been stored through another, and KafkaJS takes 50 off its counter. That then points into a batch of which only the first hash is kept, or at a number whose note is gone.
`RecentBatches.rivalOf` finds no rival, so the 10 s of [225](225-kafkajs-never-recovers.md) never begin, and each batch fails as one that cannot be compared. KafkaJS never begins a new epoch.

**Open:** no fix was built. The design is to let `AbandonedBatches` also restart the name when batches *with different first records* have been refused under one number for long, and no batch has been noted meanwhile.
Only a producer that reuses numbers sends those: a resend of Sarama keeps its first record, so [245](245-resend-cut-differently.md) stays fixed. Three things must be settled first:

- The restart has to do without `hasAllAfter`, the guard of [231](231-given-up-batch-stored-twice.md), since the notes in between are gone. Late requests look the same as this producer, and a frozen listener's socket holds just such requests.
  One whose batch was resent long ago would be stored twice, which is worse than this bug. So the restart needs evidence that the requests are new, such as a connection on which each came only after the last was refused.
- A producer that retries one batch for ever shows no second first record, and stays stuck.
- The counter can also fall below the floor that an earlier restart has set. Then the claim is refused before any note is compared.

**Test:** `ReusedNumbersTest.itGoesOnAfterTakingBackTheNumbersOfLaterBatches`, which is expected to fail. In its control the counter points at the batch's start.

**Cost:** none, since no fix is in the code. A new producer can send at once, and one that awaits each send before the next never takes back another batch's numbers.

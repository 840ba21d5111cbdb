# 243. After a restore of all brokers, an idempotent KafkaJS producer never sent again

**Showed:** on the simulator, and then on real brokers. Every send of a producer that had kept running failed with `UNKNOWN_SERVER_ERROR`, where the guide promised that it goes on.

**Found by:** a developer, while fixing [235](235-late-requests-restart-a-name.md).

**Cause:** the restore leaves a gap before the producer's next number. The fix of [131](131-kafka-producer-after-a-restore.md) relies on a final error to make it begin a new epoch, which KafkaJS never does.

**Fix:** if the same claim is still made a minute after its first refusal, the name restarts at that number (`LastingGaps`). A batch from the gap then fails as *unknown*, under its own numbers or, if it was noted, under new ones.
So the time decides only when to act.

**Test:** `ReusedNumbersTest.itGoesOnAfterARestore`.

**Cost:** its sends fail for that minute, and the restart has [its own cost](231-given-up-batch-stored-twice.md). The claim's command has another field.

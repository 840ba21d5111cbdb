# 137. Kafka listeners with different `--kafka-partitions` let a key's records overtake each other

**Showed:** the documents admitted it. A producer moved its keys to other partitions whenever another listener answered, and keeps order only within a partition.

**Found by:** the authors of the documents, which admitted it.

**Cause:** each listener showed its own flag.

**Fix:** the flags are [in the roster](125-node-0-flips.md), and every listener shows their median. So the number changes only when the operator changes half of the listeners, or adds or removes so many, and not when one fails or is asked.

**Test:** `LeaderAddressTest.oneThatIsGivenAnotherNumberOfPartitionsShowsThatOfTheOthers`.

**Cost:** a flag that only a few brokers have has no effect.

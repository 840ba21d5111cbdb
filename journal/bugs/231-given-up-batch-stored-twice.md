# 231. A batch that is taken for given up can be stored twice

**Showed:** on real brokers, twice in two trials. An idempotent KafkaJS producer paused about 20 s between attempts, while its other sends went on. A proxy lost the first two answers to one send, which then succeeded, and was stored twice.
With one lost answer, or with no other sends, it was stored once.

**Found by:** a tester of the fix of [225](225-kafkajs-never-recovers.md).

**Cause:** after 10 s the vnode restarts the name, and remembers what the batch held. `ProducerTable.note` refuses the resend and at once forgets that, so that an equal new batch can pass. If the refusal is lost, the next resend passes too.

**Open:** no fix has been tried. KafkaJS renews a resend's numbers and timestamps, so only its contents tell it from a new batch. Refusing those for longer would narrow the case, and fail more new batches that are equal.

**Test:** `IdempotentProduceTest.norIsItStoredTwiceIfItsRefusalIsLost`, which is expected to fail. In its control the refusal arrives.

**Cost:** none, since no fix is in the code.

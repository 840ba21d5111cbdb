# 231. A batch that is taken for given up could be stored twice

**Showed:** on real brokers, twice in two trials. An idempotent KafkaJS producer paused about 20 s between attempts, while its other sends went on. A proxy lost the first two answers to one send, which then succeeded, and was stored twice.
With one lost answer, or with no other sends, it was stored once.

**Found by:** a tester of the fix of [225](225-kafkajs-never-recovers.md).

**Cause:** after 10 s the vnode restarts the name, and remembers what the batch held. `ProducerTable.note` refused the resend and at once forgot that, so that an equal new batch could pass. If the refusal was lost, the next resend passed too.

**Fix:** a refusal forgets nothing. Every batch that equals a remembered one fails as *unknown*, until a day after the name's last restart, which is as long as any resend is recognized.
KafkaJS renews a resend's numbers and timestamps, and no request shows that an answer has arrived, so any count of refusals would only narrow the case.
A name also restarts only if it still has the notes of all the batches after the disputed one. Otherwise late requests could have stored a batch that had been resent long before.

**Test:** `ReusedNumbersTest.norIsItStoredTwiceIfItsRefusalIsLost`, `aGivenUpBatchIsRememberedThroughLaterRestarts`, `lateRequestsOfABatchThatWasResentLongAgoAreNotStored` and `anEqualBatchIsTakenForNewAfterADay`.

**Cost:** after a restart of its name, a KafkaJS producer cannot for a day send a batch that equals one of its last before that, usually five, even if that one was never stored. A new producer can, and so can a batch that differs in a header.
The acknowledged ones are among those, since a producer with requests at two listeners may still resend any of them. A name remembers 100 such batches, in up to 5 KiB of heap. Its notes have two more fields.

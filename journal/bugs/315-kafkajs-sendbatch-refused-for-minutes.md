# 315. After one killed broker, an idempotent KafkaJS `sendBatch` was refused for minutes

**Showed:** on real brokers, each killed once and restarted. Three of 18 producers with several topics and senders then had every send fail with `NOT_LEADER_FOR_PARTITION`, two of them for the 143 s that were left. Nothing acknowledged was lost.

**Found by:** a tester of the fixes of the Kafka listener.

**Cause:** the listener died when a request was noted for some of its topics only. Another sender's request took the same numbers, and was noted for the others. KafkaJS fails a whole request for any topic, so neither could succeed.
Each topic's numbers [came free](225-kafkajs-never-recovers.md) on its own clock, and went to the next request, which failed in another topic.

**Fix:** before it notes a request with several batches from KafkaJS, the listener reads the notes of each partition that is new on the connection or has just failed. If any batch is contested, the others are refused without a note (`JointBatches`).
So the first request succeeds when it comes again. If it is given up, free topics stay free until all are.

**Test:** `KafkaJsSendBatchTest.aSendThatWasNotedForSomeTopicsSucceedsWhenItComesAgain`, and `itGoesOnAfterGivingUpTwoSendsThatEachHoldOneTopic`.

**Cost:** one more read of the vnode for each such partition, for which the whole request waits: up to 8 s if a vnode is down.
KafkaJS is known by version 7 of Produce, with 0 for both epochs. Another client that writes the same pays this too.

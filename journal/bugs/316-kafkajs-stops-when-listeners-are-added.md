# 316. Adding Kafka listeners stopped busy idempotent KafkaJS producers for good

**Showed:** on real brokers, of which one had a listener. The other two were restarted with one. At their next refresh of the metadata, 5 of 15 producers began to fail every send with `KafkaJSLockTimeout`. Nothing was lost.

**Found by:** a tester of the fix of [274](274-kafkajs-resend-under-new-numbers.md), which caused it.

**Cause:** the seeds come from the present roster. So the one listener, so far shown under the leader's id, became a seed of a third of the clients, under its own. KafkaJS relabelled its connection, and the send in flight released the wrong lock.

**Fix:** on a connection that has carried records, a listener leaves itself out of the seeds. It also [stays the leader](334-kafkajs-still-stops-when-listeners-are-added.md).

**Test:** `KafkaJsFailoverTest.theListenerThatItSendsToIsNotItsSeedAfterOthersAreAdded`.

**Cost:** meanwhile the producer has one seed fewer, which may be none. A fault at the wrong time can still mislabel the connection: [327](327-kafkajs-mislabels-its-leader.md).

# 166. A change of leader reorders a Kafka producer without idempotence, though nothing is retried

**Showed:** on the simulator. A batch is on its way through a slow listener, the next goes through another, and both are acknowledged, in the wrong order. Nothing is lost or stored twice, and idempotent producers are safe.

**Cause:** since [125](125-node-0-flips.md) a leader changes when a broker returns or is suspected, while the old connection lives on. Kafka's old leader would refuse the batch, which keeps the order of a producer that does not retry. Any of Keel's listeners takes it.

**Open:** no fix was built. Such a batch has no producer's id or number, so the new listener cannot know of it, and an old one that checks whether it still leads may stall just after the check.
The listeners would have to fence each other at the writers, for each topic and client id.
Undoing 125 would be worse: each answer from another listener dropped librdkafka's connection, and the retries both reordered and duplicated such records.

**Test:** `PlainProduceTest`, which is expected to fail. Its control keeps the leader.

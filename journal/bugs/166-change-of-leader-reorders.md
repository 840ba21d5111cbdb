# 166. A change of leader reorders a Kafka producer without idempotence, though nothing is retried

**Showed:** on the simulator. A batch is on its way through a slow listener, the next goes through another, and both are acknowledged, in the wrong order. Nothing is lost or stored twice, and idempotent producers are safe.

**Found by:** a reviewer of the fixes of the Kafka listener.

**Cause:** since [125](125-node-0-flips.md) a leader changes when a broker returns or is suspected, while the old connection lives on. Kafka's old leader would refuse the batch, which keeps the order of a producer that does not retry. Any of Keel's listeners takes it.

**Open:** a fix was built, and undone. The listeners took a name from each other, one for each topic and client id, whose floor fenced the last holder at the writers. A batch may lie unread in a socket meanwhile, so the taker also refused the connections that it had by then.
That kept the order, on the simulator and over nine pauses of real brokers. But on a healthy cluster it [locked producers out and dropped records](222-acks-0-producer-locks-others-out.md), and [failed a new producer's first record](223-new-producer-refused-on-a-healthy-cluster.md), which is worse.

Exempting `acks=0`, and dating connections better, would not have been enough. Such a batch has no producer's id or number, and unrelated producers share their library's default client id.
So a late batch that its own producer has overtaken looks like one that came while a stranger wrote through another listener, and a fence that refuses the first refuses the second.
Not tried: a leader for each topic that the vnode elects, as Kafka's controller does. Its changes would fail the batches of every producer that does not retry, as Kafka's do.

Undoing 125 would not help: librdkafka then drops its connection at each change of leader, and the batch that it gives up is still stored late.

**Test:** `PlainProduceTest.itsRecordsKeepTheirOrderThoughAListenerStalls`, which is expected to fail. Its control keeps the leader.

**Cost:** none, since no fix is in the code.

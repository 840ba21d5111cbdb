# 166. A change of leader reorders a Kafka producer without idempotence, though nothing is retried

**Showed:** on the simulator. A batch is on its way through a slow listener, the next goes through another, and both are acknowledged, in the wrong order. Nothing is lost or stored twice, and idempotent producers are safe.

**Found by:** a reviewer of the fixes of the Kafka listener.

**Cause:** since [125](125-node-0-flips.md) a leader changes when a broker returns or is suspected, while the old connection lives on. Kafka's old leader would refuse the batch, which keeps the order of a producer that does not retry. Any of Keel's listeners takes it.

**Fix:** the listeners fence each other at the writers (`PlainStream`). Such batches now go through a named producer, one for each topic and client id. A listener takes that name in the topic's vnode (`TakeName`), which raises its floor
above all that the last holder may send, so a writer refuses the old holder's records once it has one of the new. Before each send the listener asks whether it still holds the name.
A batch may also lie unread in a socket while the name goes elsewhere. So a listener that takes the name from another refuses the batches of the connections that it had by then, and closes those. No clock is involved.
The error is not NOT_LEADER_OR_FOLLOWER, after which librdkafka resends even with `retries=0`: with that, five of ten such producers were still reordered over nine pauses of real brokers, and without it none.

Undoing 125 would not have done: librdkafka then drops its connection at each change of leader, and the batch that it gives up is still stored late.

**Test:** `PlainProduceTest`.

**Cost:** a batch without idempotence waits for a ReadIndex round, and needs the vnode's majority. Each client id takes one of the topic's names.
The first batches after a change of leader are refused, however late they come. A producer with no retries reports them as failed, and Kafka's Java producer may reorder them as it retries, as at Kafka's own change of leader.
With `acks=0` nobody would hear of a refusal, so such a batch is taken, and can still be overtaken.
The producers of one client id fail together when one of the topic's ranges is offline, and interrupt each other for as long as they use different listeners. A new request and command, and a field for each name.

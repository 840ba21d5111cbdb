# 125. After a cut, librdkafka went back and forth between healthy listeners, and waited up to 9 s

**Showed:** With one broker cut off from the others, librdkafka waited 6.7 s in one run of the check of the clients, and 8.8 s in another, against 2. Some waits began after the heal. Nothing was lost or stored twice.

**Found by:** the tester who ran the outside checks.

**Cause:** Each listener named itself as node 0, or a random seed [if it was cut off](78-gateway-failover.md). A failure makes librdkafka connect to several listeners, whose answers then disagree.
Its debug log shows that each change of node 0's address drops that connection, and that the reconnect backoff grows, to 8 s.
The other nodes' addresses change with it, so their connections drop too, and the client asks again. In that log nearly every change is between two healthy listeners, each naming itself, as they did before the fix of bug 78.

**Fix:** Node 0 had kept a producer's batches in order, which the topic's vnode has done since [bug 3](03-kafka-gap-loses-records.md). So the metadata is now honest. A broker registers its listener in the roster, a node's id is a hash of its address,
and every listener picks the same leader for a topic and client id, among the brokers that gossip does not suspect (`ListenerDirectory`). There is no leader epoch, since any listener takes any batch.
In `checks/clients/check.py . --clients rdkafka,kafka --faults cut,pause,kill,isolate --seconds 8 --target 2` both producers then waited at most 1.3 s at a cut and 0.5 s at a kill, and all 86,577 records were stored once and in order.

**Test:** `LeaderAddressTest`, and `KafkaFailoverIT` for order and duplicates across changes of leader.

**Cost:** A new field in the roster. A producer must reach every listener, and one with many topics has several connections. The producers of one topic that share a `client.id` share a listener.
A leader also changes when a broker is suspected or returns, which until [leader epochs](../kafka-leader-epochs.md) could [reorder](166-change-of-leader-reorders.md) the records in flight of a producer without idempotence.

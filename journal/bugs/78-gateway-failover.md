# 78. At one broker's pause or cut, the clients of its gateways waited 3 to 26 s, against 2

**Showed:** Python's reader waited 26 s at a pause, and every Python and Node client 8 s or more at a cut. Kafka's Java producer waited up to 13 s.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** Only gRPC's keepalive noticed a pause. A broker that was cut off answered the pings, took seconds to find itself in a minority, and then let its open calls time out.

**Fix:** A broker that has heard no other for a second says so in its gRPC health, and disconnects the Kafka producers that wait for it (`IsolationDetector`). Its Kafka metadata then names another listener; without that, librdkafka dialled it for up to 10 s. While a call waits, Python's and Node's `Watchdog` checks the broker's health. If that fails, the broker races two others for an answer on a new connection. Only a clear loser is left, so a slow link, on which all are slow, cancels nothing. On three real brokers, all six kinds of client then waited 0.9 to 1.2 s at both faults, and both Kafka producers at most 1.4 s over nine cuts.

**A limit of the clients:** Kafka's producers at a listener that is *frozen*, or that they cannot reach, if their timeouts are long. Since [bug 125](125-node-0-flips.md) the others name a live leader within a second, but a producer has to ask them.
With the check's timeouts of 3 s, the longest wait fell from 13.2 s to 5.1 s, and was mostly 3.1 s in Java and 4.0 s in librdkafka, which looks at its timeouts once a second.
But librdkafka waits for two timeouts, 7 to 8 s there, if it has no connection open to another listener ([258](258-librdkafka-waits-twice.md)).
What remains no broker can shorten. A batch in flight is resent only when its connection ends or its timeout passes, and later batches must wait for it. A frozen machine ends no connection, and a producer need have none to another broker, which could then tell it nothing.
Two partial remedies were not built. librdkafka, but not the Java producer, gives a connection up if another listener, which it happens to ask, moves that node's address. And a second process could end the connections of a frozen one, but not those of a frozen machine.
With the [documented settings](../../docs/from-kafka.md#when-a-broker-fails), the Java producer waited at most 1.2 s over three pauses and three isolations, in a copy of the check. librdkafka waited 1.2 to 2.1 s over ten pauses, and missed 2 s once. The defaults are 30 s and 60 s.
They wait those out against Kafka too. With [a frozen leader](../results/clients-beside-kafka/frozen_leader.py) and default settings, Java waited 30.1 s against Kafka 4.4 and 30.3 s against Keel, in [one run each](../results/clients-beside-kafka/leader-changes.txt).
librdkafka waited 60.2 s and 70.1 s. The further 10 s were not traced.

**Test:** `IsolationTest`, `CutOffListenerIT`, and the failover tests of `test_progress.py` and `progress.test.js`. `FrozenListenerIT` has the documented settings.

**Cost:** Up to four health checks a second from a client that waits. A false alarm moves a broker's gRPC and Kafka clients to another.

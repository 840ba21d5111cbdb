# 258. At a frozen listener librdkafka waited for two timeouts, and the documented settings missed 2 s

**Showed:** on three real brokers, after the other two had restarted. With timeouts of 3 s it waited 7 to 8 s. With the documented settings it waited 2.3 to 3.6 s, and once for a whole pause of 9 s, which was not traced. No answer was wrong.

**Found by:** the tester who ran the outside checks.

**Cause:** librdkafka connects only to the brokers that it needs. With no other connection open it skips its refresh of the metadata, dials the frozen listener again, and asks only when that has timed out too. The next listener was also [cold](250-cold-gateway.md).

**Fix:** that of bug 250, and other [settings](../../docs/from-kafka.md#when-a-broker-fails). No listener can make a producer connect to it, or ask it. These producers ran side by side through the same pauses, all with a set-up timeout of 1 s but the last:

| `socket.timeout.ms` | Also | Waits | Over 2 s |
|---|---|---|---|
| 700, as was documented | | 1.2 to 3.0 s | 9 of 10 |
| 500, as is documented | `enable.sparse.connections=false` | 1.2 to 2.1 s | 1 of 10 |
| 500 | a refresh of the metadata every 0.3 s | 1.3 to 2.5 s | 2 of 7 |
| 500 | both, with a refresh every 0.2 s | 1.2 to 2.4 s, and once a whole pause of 7 s, which was not traced | 3 of 7 |
| 3,000 | `enable.sparse.connections=false` | 3.4 to 4.2 s: one timeout | 7 of 7 |

**Left:** the second timeout with librdkafka's default of sparse connections, and the occasional miss without, are part of [bug 78](78-gateway-failover.md).

**Test:** `WarmGatewaysIT` for Keel's part. `FrozenListenerIT` shows bug 78, with the Java producer. No test has these settings, since it would have to be timed.

**Cost:** with those settings a producer keeps a connection to each listener that it is told of.

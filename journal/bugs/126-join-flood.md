# 126. A flood of joins with large cursors exhausted the brokers' heaps

**Showed:** A variant of `FineCursorsIT` ([bug 69](69-fine-cursors.md)) waited only 250 ms for each 20 joins. Two of three brokers of 512 MiB ran out of memory. They started again and stayed up.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** Requests in progress were weighed by their decoded size, about 0.3 MiB for such a join, but their limits had two holes. This is from reading, and from the tests below: no heap dump was taken.

- The limits ignored the heap: 256 MiB for clients, and 128 MiB for one connection.
- A coordinator sends each cursor on to the topic's leader, in `CheckAcknowledged`, and calls from brokers were limited only for each connection. So that leader could hold 128 MiB for every coordinator.

With three brokers that makes 640 MiB, which the usual 4 GiB can hold. With 32 coordinators it makes 4 GiB, so a large cluster was not safe even with the usual heap, if the topic's leader fell behind.

**Fix:** `ServerConnections` counts the vnode requests that a client may make, whoever sends them. On each plane they may take a sixteenth of the heap, and 256 MiB at most. Produce, replication, Raft, heartbeats and the requests that only brokers make are not counted.

**Test:** `JoinFloodTest`, and `BusyServerTest.whatManyBrokersAskForTheirClientsIsBoundedTogether`. The variant that showed it passed when it was run again.

**Cost:** During such a flood, other requests about topics and groups get `OVERLOADED` sooner, unless their connection has under 16 KiB in progress. The [other limits](../../docs/overload.md) are still fixed, and suit the usual heap.

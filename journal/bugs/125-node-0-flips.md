# 125. After a cut, librdkafka went back and forth between healthy listeners, and waited up to 9 s

**Showed:** With one broker cut off from the others, librdkafka waited 6.7 s in one run of the check of the clients, and 8.8 s in another, against 2. Some waits began after the heal. Nothing was lost or stored twice.

**Cause:** Each listener names itself as node 0, or a random seed [if it is cut off](78-gateway-failover.md). A failure makes librdkafka connect to several listeners, whose answers then disagree.
Its debug log shows that each change of node 0's address drops that connection, and that the reconnect backoff grows, to 8 s.
The other nodes' addresses change with it, so their connections drop too, and the client asks again. In that log nearly every change is between two healthy listeners, each naming itself, as they did before the fix of bug 78.

**Open:** Listeners that agree must know which seeds are alive, and they know only their addresses; one choice for all would also send every producer to one listener.
A fixed id for each seed was tried: in one run of the command below the longest wait was 1.6 s. It was not kept: node 0's address still changes, and librdkafka may then give node 0's connection another id, whose effect on the order of batches is untested. The fix of bug 78 stays: without it the wait was up to 10 s.
The check leaves `reconnect.backoff.max.ms` at its default. A lower one should shorten each wait, but that was not measured.

**Test:** `LeaderAddressTest`, expected to fail, shows that two listeners disagree. `checks/clients/check.py . --clients rdkafka --faults cut,cut --seconds 8 --target 2` shows the wait.

**Cost:** None.

# 78. At one broker's pause or cut, the clients of its gateways waited 3 to 26 s, against 2

**Showed:** Python's reader waited 26 s at a pause, and every Python and Node client 8 s or more at a cut. Kafka's Java producer waited up to 13 s.

**Cause:** Only gRPC's keepalive noticed a pause. A broker that was cut off answered the pings, took seconds to find itself in a minority, and then let its open calls time out.

**Fix:** A broker that has heard no other for a second says so in its gRPC health, and disconnects the Kafka producers that wait for it (`IsolationDetector`). Its Kafka metadata then names another listener; without that, librdkafka dialled it for up to 10 s. While a call waits, Python's and Node's `Watchdog` checks the broker's health. If that fails, the broker races two others for an answer on a new connection. Only a clear loser is left, so a slow link, on which all are slow, cancels nothing. On three real brokers, all six kinds of client then waited 0.9 to 1.2 s at both faults, and both Kafka producers at most 1.4 s over nine cuts.

**Open:** Kafka's producers at a *frozen* listener. It can do nothing, and the producer heeds no other until its own timeout has passed. Only a change of the leader's id, seen at a metadata refresh, would move it sooner, and that comes every five minutes.

**Test:** `IsolationTest`, `CutOffListenerIT`, and the failover tests of `test_progress.py` and `progress.test.js`. `FrozenListenerIT` shows what is open.

**Cost:** Up to four health checks a second from a client that waits. A false alarm moves a broker's gRPC and Kafka clients to another.

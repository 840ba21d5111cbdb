# 214. After a fetch that had waited, a member's session was up to half a second short

**Showed:** on the simulator. A member fetched as the HTTP and gRPC gateways do, got a record after 250 ms, and had been expelled 9.95 s later. It is promised 10 s from its last answered call.

**Found by:** a developer, from a suspicion.

**Cause:** a waiting fetch sends a heartbeat every 500 ms, and sent a last one only if its answer was empty.

**Fix:** `FetchOperation` sends one before any answer, unless the last was answered within 20 ms. That much, like the answer's time on the network, still comes out of the 10 s.

**Test:** `SessionTimeoutTest.theTimeoutRunsFromTheAnswerToAFetchThatWaited`.

**Cost:** records for a gateway's fetch that has waited over 20 ms are delayed by one call to the coordinator. If the token has gone stale by then, the fetch is refused, and the records come with the next.

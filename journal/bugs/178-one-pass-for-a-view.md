# 178. An administrative command gives up on a sound cluster whose first answer takes over 0.9 s

**Showed:** in the check of the clients (seed 320004, with TLS, at a load of 175) `keel token create` said that no broker answers, while two of three were serving.
On a whole cluster the command fails too if its JVM is slowed with `-Xint`. On the simulator, a client with a round trip of 1.2 s can produce, and cannot get a view.

**Found by:** the tester who ran the outside checks.

**Cause:** `ClusterDiscovery.fetchView` asks each seed once, and nothing tries again. A new connection is given up after 0.9 s, which includes the handshakes of TCP and TLS. Produces are retried, and so get through.
Creating and revoking tokens both begin with a view. So a false suspicion costs more than a seal or an election (X2).

**Fix:** until a client has had its first answer, it asks again for up to 5 s while a dial to some seed is still under way. That goes for its routes too.

**Test:** `DistantOperatorTest`. Its control produces over the same links.

**Cost:** "No broker answers" takes 5 s if a seed is silent. It still comes at once if all refuse the connection.

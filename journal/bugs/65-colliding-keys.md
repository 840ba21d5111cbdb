# 65. One frame from a stranger stopped a broker's data loop for minutes, while the broker said that it was ready

**Showed:** A call with no token, and a cursor of 200,000 topic ids that share one hash code. `/health/ready` went on saying 200. The same cursor stopped the HTTP gateway.

**Found by:** the reviewer of security, for the first list.

**Cause:** Up to 16 MiB were decoded before the token was looked at. `TopicId` was not `Comparable`, so a hash table searched all the colliding keys at each insertion. The probes did not look at the loops.

**Fix:** Every key of a decoded map is `Comparable`, and so are the names and member ids that brokers keep in tables. A token is checked at the hello, and until it is accepted a connection may send 8 KiB in all. A cursor's text is decoded within the limit of a frame. A broker whose control or data loop has been in one turn for 10 s is neither ready nor live, on HTTP and on gRPC.

**Test:** `MapKeysTest` demands it of the whole schema. `StrangersTest`, `ClientInputTest`, `StuckLoopTest`. They replace `CollidingKeysIT`, which needed minutes and gigabytes.

**Cost:** a client that sends more than 8 KiB to a broker that has not heard of its token yet loses its connection, and sends again.

# 124. A flood of requests for all topics stalled a broker's gateways

**Showed:** with 5,000 topics, 1,500 Kafka connections each sent 64 metadata requests of 18 bytes, and read nothing. An HTTP call to that broker failed after 10 s, the process grew to 4.5 GB, and vnodes changed leaders.
The gateways' own client lost its connection, under a flood of `GET /v1/topics` too. Any valid token can do it.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** each request asked every vnode for its names, and no budget counted the answers.

**Fix:** a client runs one listing at a time, and those who ask meanwhile share the next (`SharedListing`). A Kafka listener makes or sends eight such answers at a time (`ListingPermits`).

**Test:** `ListingFloodTest`. The floods were run by hand: under Kafka's the HTTP call now takes 50 ms at most, in a process of 0.5 GB. Under 1,500 HTTP connections that list topics it succeeds, but takes up to 5 s.

**Cost:** a listing may wait for the one before it. Kafka connections that do not read such answers delay others' requests for all topics, by up to 30 s each time, and beyond 4,096 waiting a connection is closed. Requests that name their topics are not affected.

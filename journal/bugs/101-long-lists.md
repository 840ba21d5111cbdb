# 101. Floods of requests with 250,000 suspects or heartbeats locked other tenants out

**Showed:** While looking for the siblings of [73](73-fan-out.md). One connection to each broker pipelined such requests, and no other tenant could join for the whole flood, of 20 s.

**Found by:** a developer, while looking for the siblings of 73.

**Cause:** A frame could have 260,000 elements, and a loop did some work for each. Each suspect was sought among a topic's 1,024 ranges, and heartbeats passed no queue. A cursor of 16,384 steps was also walked in full for each range.

**Fix:** A client's frame has at most 32,768 elements, and a look-up keeps 1,024 suspects. Suspects and steps count in a request's weight. Heartbeats have a fair queue of their own, and a client sends 8,192 at a time. `KeySet.select` searches for the steps that it keeps.

**Test:** `FrameLimitTest` and `ClientInputTest` show the limits, `RequestWeightTest` the weights, and `ManyHeartbeatsTest` the queue and the splitting. The flood of suspects was run by hand.

**Cost:** a cursor may name about 32,000 topics.

# 280. With one link cut, the gateways at its two ends stall some topics for as long as the cut lasts

**Showed:** on three real brokers, with the link between two of them cut for 40 s, or dropping full packets. Clients reached all three, and all three said that they were ready. Nothing was lost, and no answer was wrong.

- librdkafka had no acknowledgment for four or five topics of nine, for the whole 40 s.
- Over HTTP, three to five topics hung at each end of the link, and members were expelled. The third broker served all nine.
- The Python client waited 8.2 s for three topics.

**Found by:** a tester of the fixes of [249](249-mtu-black-hole.md) and 250.

**Cause:** a gateway calls the cluster through a plain client in its broker's process, so it shares the cut, and clients do not relay. A writer that reaches one follower stays, and so does a vnode's leader.
A gateway sends its callers elsewhere only if its broker is in a minority or hears nobody.

**Open:** no fix is in the code.

**Test:** `GatewayAtACutLinkTest`, which is expected to fail. Its control has the gateway at the third broker.

**Cost:** none. Stopping the broker at either end of the link should end the stall.

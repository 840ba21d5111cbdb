# 280. With one link cut, the gateways at its two ends stalled some topics for as long as the cut lasted

**Showed:** on three real brokers, with the link between two of them cut for 40 s, or dropping full packets. Clients reached all three, and all three said that they were ready. Nothing was lost, and no answer was wrong.

- librdkafka had no acknowledgment for four or five topics of nine, for the whole 40 s.
- Over HTTP, three to five topics hung at each end of the link, and members were expelled. The third broker served all nine.
- The Python client waited 8.2 s for three topics.

**Found by:** a tester of the fixes of [249](249-mtu-black-hole.md) and 250.

**Cause:** a gateway calls the cluster through a plain client in its broker's process, so it shares the cut, and clients did not relay. A writer that reaches one follower stays, and so does a vnode's leader.
A gateway sends its callers elsewhere only if its broker is in a minority or hears nobody.

**Fix:** a gateway whose dial is refused, or not answered in 0.4 s, also dials through a third broker, drawn at random, if gossip holds the far one to be up (`GatewayConnection`). The third passes the frames on unread.
So order, rights and failure detection are those of any connection, no work moves, and the size of the cluster does not matter. The gateway tries the direct link every 10 s, and leaves the tunnel once that answers.
On the same real brokers the longest wait was then 1.8 s, and each gateway served all nine topics.

An earlier attempt had both ends of the link call themselves degraded. It could not serve more than three brokers: one broker with many bad links would take the work from all the sound ones at their far ends.

**Test:** `GatewayAtACutLinkTest`, `GatewayTunnelTest` and `TunnelAccessTest`.

**Cost:** a new frame, `Tunnel`, and 3 kB of padding for each dial of a gateway. The third broker carries the gateway's traffic with the far one. A third that is cut off from the far one too, or frozen, costs a dial's 2 s before another is drawn.
Leaving a tunnel fails the calls in flight, which are sent again. The gateway's log names the link, but the cluster's status does not.

# 280. With one link cut, the gateways at its two ends stall some topics for as long as the cut lasts

**Showed:** on three real brokers, with the link between two of them cut for 40 s, or dropping full packets. Clients reached all three, and all three said that they were ready. Nothing was lost, and no answer was wrong.

- librdkafka had no acknowledgment for four or five topics of nine, for the whole 40 s.
- Over HTTP, three to five topics hung at each end of the link, and members were expelled. The third broker served all nine.
- The Python client waited 8.2 s for three topics.

**Found by:** a tester of the fixes of [249](249-mtu-black-hole.md) and 250.

**Cause:** a gateway calls the cluster through a plain client in its broker's process, so it shares the cut, and clients do not relay. A writer that reaches one follower stays, and so does a vnode's leader.
A gateway sends its callers elsewhere only if its broker is in a minority or hears nobody.

**Open:** no fix is in the code. One was built for a roster of three: a broker whose connection to a peer is down, and whose probes of it have succeeded only through the third for 3 s, calls itself degraded.
Both ends do, so writers and leaders move to the third, which every gateway reaches. It needs no new message. On the same real brokers the longest wait was then 5.9 s, each gateway served all nine topics, and 434 simulated runs broke no promise.

It was left out because one of its own tests failed, with no time left to find out why: in an idle simulated cluster, neither end was degraded 10 s after the cut. Perhaps an idle connection is not found to be down. It is still the first thing to try.

A larger cluster needs more. None of these was built:

| Design | Outcome |
|---|---|
| The same rule at any size | One broker with many bad links would take the work from all the sound brokers at their far ends. Gossip would have to name the links, so that the fewest brokers that cover them give way. |
| A gateway that misses a living broker sends its callers elsewhere | Kafka's listeners must agree on who leads, or the two ends send producers to each other. So this needs the same gossip. |
| A gateway relays through a third broker | The likeliest, since it moves no work. `Relay` is for brokers only and carries only a vnode's requests. It would have to carry produces and fetches too, in order and under the caller's rights. |

**Test:** `GatewayAtACutLinkTest`, which is expected to fail. Its control has the gateway at the third broker.

**Cost:** none, since no fix is in the code.

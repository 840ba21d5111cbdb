# 202. A few cut links stalled produces, joins and deliveries for as long as they lasted

**Showed:** on the simulator, with five brokers, one of them dead and one link cut. In all of nine such cuts some topics took no records for 26 s or for good, though their vnodes had leaders.

**Found by:** the simulator; then a developer, who drew cuts of up to eight links among three to twelve brokers.

**Cause:** five, each of which took what one broker could reach for what the cluster could.

1. A seal needs two fences, and the vnode's leader could reach only one of the two living replicas.
2. It reached both, but the shorter copy could not be filled from the longer.
3. A writer that reached neither follower refused its segment, and was chosen for the successor, since it now had the fewest.
4. A broker in a minority calls itself degraded, so that its work moves. That was ignored, as a sign of overload, once over a third did so.
5. A broker relayed a request for a vnode only through a replica that it reached and that knew the leader. There may be none.

**Fix:** when a seal is retried, a third broker forwards its calls to a replica that is up by gossip and out of reach, and so too a seal's reads (`ForwardingCaller`). The replica judges the first caller, so a fenced broker gains nothing.
A writer that refuses for want of followers is the last choice for 10 s. Only slow brokers count towards an overload. A look-up that has failed at every replica asks the last known leader through any third broker.

Raft's own messages are not forwarded. A vnode of which no two replicas reach each other has no majority, and waits as if two were down.

**Test:** `CutLinksTest`, a case for each cause. `PermitFixture` and `FencingRulesTest` need a seal that cannot finish, so they now block forwarded calls too.

**Cost:** protocol: `Forward`. A seal that lacks a majority makes its calls through a third broker, until gossip holds the missing replicas to be down. After a large partition heals, work may move off the smaller side in the second for which it still calls itself degraded, as it did after a small one.

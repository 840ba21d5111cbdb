# 83. For its first seconds, a minority that has two replicas takes produces and commits

**Showed:** two brokers of five acknowledged records just after their cut. The brief says that a minority refuses. Nothing diverges: the other side has one replica, and cannot write those keys. Nothing is lost, unless an operator then gives the small side up in a recovery.

**Cause:** an acknowledgment needs a majority of the replicas, and a broker learns that it is in a minority of the brokers only afterwards.

**Open:** for clusters of ten brokers or more. From four to nine it is fixed: `QuorumGate` holds each produce and each group's request until a quorum of the roster has answered an echo that was sent after the request arrived.
It waits before the write, and not beside the fsync, since a record that is stored can no longer be refused. With three brokers the second replica is that quorum. A member's expiry waits for the gate too, since it makes an assignment.

No timeout can close it. Until a message from outside is overdue, the small side sees just what it would in a whole cluster. To refuse from the first instant, each acknowledgment must wait
until half of all brokers have been heard from, directly or not, *after its request arrived*. For a large cluster these ways were weighed, and none was built:

- **Each writer asks half of the roster for each group of appends.** At 400 brokers and 200 groups a second, that is 16 million pings a second.
- **All share one count,** as they do [in doubt](75-paused-large-minority.md). To add only 10 ms, the counting broker would handle 80,000 messages a second. Every produce and commit of the cluster would wait for that one broker, and stop when it fails. Metadata is sharded so that none does.
- **Wait for all three replicas.** A side can have all three, so the window stays, and every slow follower stalls its writer.
- **A lease** is what `MajorityProof` is. A shorter one narrows the window, and refuses at every hiccup.

That argues only for large clusters. From ten brokers to a few dozen the same gate would cost only speed, and raising its limit is left to try.

**Test:** `FreshMinorityTest`, for produces, commits and expiries. Five brokers refuse at once. With eleven a produce's refusal is expected to fail, and its control refuses at 5 s.

**Cost:** with four to nine brokers, one or two more round trips for each produce and commit, and an echo to every other broker for each round of them. It and the fix of 116 add about 4 ms to the [median latency](../../docs/performance.md#what-the-fixes-cost).
A broker that reaches half of the others only through a third refuses. A new request.

# 83. For its first seconds, a minority that has two replicas takes produces and commits

**Showed:** two brokers of five acknowledged records just after their cut. The brief says that a minority refuses. Nothing diverges: the other side has one replica, and cannot write those keys. Nothing is lost, unless an operator then gives the small side up in a recovery.

**Found by:** the authors of the documents, which admitted it.

**Cause:** an acknowledgment needs a majority of the replicas, and a broker learns that it is in a minority of the brokers only afterwards.

**Fix:** `QuorumGate` holds each produce and each group's request until a quorum of the roster has answered an echo that was sent after the request arrived.
It waits before the write, and not beside the fsync, since a record that is stored can no longer be refused. With three brokers the second replica is that quorum. A member's expiry waits for the gate too, since it makes an assignment.
No timeout could do it: until a message from outside is overdue, the small side sees just what it would in a whole cluster.

With up to nine brokers, each asks all the others. At 400 that would be 800 messages a round for each, and one broker that counted for all would be a bottleneck whose failure stops everything.
So a larger roster is laid out as a square, by zone. A broker asks one broker of each row, and that relay asks its row for all who have asked it meanwhile. A round then costs each broker four times the roster's square root, which is 80 at 400.

- Rounds are 2 ms apart for each row, so their cost has one bound at any size and rate. Both loops share the data loop's rounds.
- A relay does not wait for the slowest fifth of its row. If that falls short, a second attempt waits for all, so a bare majority serves.
- A paused broker holds up one row, and half of the rows are to spare.

**Test:** `FreshMinorityTest`, for produces, commits and expiries, with 5, 11 and 40 brokers. `QuorumOfRowsTest`: 15 of 31 refuse, 16 serve, and no other broker's pause delays a record. The outside check found no breach [on 13 real brokers](../results/scale/outside-13-brokers.txt), whose minorities answered 389 writes.

**Cost:** with four to nine brokers, one or two more round trips for each produce and commit, and an echo to every other broker for each round of them. It and the fix of 116 add about 4 ms to the [median latency](../benchmarks-up-to-9e5c7478.md#what-the-fixes-cost).
A broker that reaches half of the others only through a third refuses. Two new requests.

**A large cluster pays much more.** These are 400 simulated brokers, on which packets cost what they do on a virtual machine, in [one run each](../results/README.md#scale):

| | Before | After |
|---|---|---|
| p99 of a delivery; with a zone lost | 48 ms; 75 ms | 105 ms; 140 ms |
| Frames that a broker sends in a second | 1,100 | 4,300 |
| Share of a core that a broker uses | 0.14 | 0.50 |
| Connections of a broker | 257 | 342 |
| Longest wait at a zone's loss | 3.1 s | 2.7 s |

The runs on 400 real brokers in [the page on scale](../runs-at-scale.md) came before this, and their machines of four cores had less than that to spare. A longer pause would trade latency for CPU.
A lone request in an idle cluster costs two messages for each broker, so a false suspicion now costs more in a large cluster than in a small one. `TenfoldClusterTest` counts 2,800 frames at 400 brokers, just within its limit of twice the 1,450 at 40. About 900 of them are rounds for members that ask for their assignments again.

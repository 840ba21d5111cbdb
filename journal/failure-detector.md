# One failure detector

[Failure detection](../docs/failure-detection.md) describes the result, and [Scale](runs-at-scale.md) its figures. The raw results are in [`results/scale/`](results/README.md#scale).

## The problem

At e470320, 400 brokers on 100 machines collapsed in four runs of four, once with no fault. A broker that gave a peer up told every other broker, each of those told all its
clients, and the word shortened everybody's timeouts. Dials were given up after 0.6 s and repeated within 0.4 s. Clients' heartbeat relays made every broker ping every other.

## The collapse in the simulator

`NetworkCost` charges a machine's one core 0.1 ms for each packet sent or received, which is what small virtual machines were seen to pay, and 0.5 ms for each handshake, which is a guess.
The frames of one turn on one connection share a packet. `keel-lab scale` runs Tidewater's shape on such machines.

The table has one run for each cell, at 400 brokers, 20,000 clients and 150,000 events a second. "Before" is e470320 with the cost model, and "after" is a prototype of caaa9d57 to 0d788e9d.

| Disturbance | Before | After |
|---|---|---|
| None | 4,200 frames a second and 920 connections for each broker | 3,400 and 480 |
| One broker paused for 8 s | longest wait 3.9 s; twice the frames; over 4,000 dials a second until the run ended | 1.2 s, and no rise in frames (with the watchers alone) |
| A zone loses power | 4.4 s; 26,000 frames a second for each broker, and 213,000 dials in all | 2.5 s; fewer frames than before the loss, and 54,000 dials |
| A partition | 5.2 s; 28,000 frames, and still 182,000 dials a second after 5 s | 1.7 s; at most 40,000 dials |
| 20% packet loss | 31,000 frames and 218,000 dials within 2 s | normal 4 s after it ends, and no member lost |
| Overload | up to 9,800 dials a second; normal 1 s after it ends | no dials; the same |

**The simulator shows the storms, but not a collapse that sustains itself.** The old code's runs with storms were so slow that they were cut short, and it recovered from the pause and the overload.
Simulated brokers have no collector, compiler or kernel buffers, and simulated clients have a core each.

## Options

| Option | Outcome |
|---|---|
| Keep the broadcast, and limit its rate | Not built. The cost of one suspicion would still grow with the cluster, and so does their number |
| Drop the broadcast, and let each connection time out alone | Tried on real machines before this work, as a probe. It carried the load, but a pause stalled readers for 3.6 to 5.6 s |
| Each waiting reader pings its broker, or is sent keep-alives | Both were built later, and [lost](waiting-readers.md) on the stall at a pause and on idle traffic |
| **Two watchers for each broker, and subscriptions to them** | Chosen (caaa9d57). The watchers ping their writer anyway. A report costs one frame for each process that uses the suspect |

The new detector took 1,265 lines of the system away and added 900. That is less of a saving than was hoped. `TenfoldClusterTest` holds the cost of a suspicion, and the idle traffic, at 400 brokers within twice those at 40.

Two more things grew with the cluster. Gossip probed everybody in turn, which needed a new connection for each probe, and now has twelve fixed neighbours (0d788e9d).
Every client fetched a view of 80 KiB, and now fetches one route at a time (3a5fd192).

## What real machines showed that the simulator had not

| Seen at 400 brokers | Cause | Change |
|---|---|---|
| Setting up took 111 s, and the load generators reached their limit of 20,000 sockets | Each client kept its connections to seeds, and dialled a watcher for each | Both are dropped (4cb812ce) |
| A slow start overloaded the cluster for over 90 s | **The new design had a chain reaction of its own.** A slow dial to a watcher made the client dial that one's watcher, and so on round the roster | Watchers are dialled one at a time, and never for a watcher (7eb42267). Setting up then took 45 s |
| p99 rose sharply at the peak rate | Once followers took over 20 ms, every batch was confirmed by each reader's coordinator, which made them slower | The wait for the slower follower follows the faster one's time (29e31e6d) |
| Clients dialled dead brokers for half a minute | A connection was redialled until it had been idle for 30 s | For 3 s after its last use (aa1dfd91). Redialling only on demand was tried first, and added up to 0.25 s to a call whose leader had restarted |

The first two rows' raw results were not kept. The runs differ in more than one change, and the later ones had 80 generator machines in place of 50, so no gain is credited to one change alone.

## Two questions from the earlier runs

**The commit that never ended** is a commit that a fault held up, whose member the workload then froze or crashed on schedule. A commit is timed until one of the same member succeeds, and that member has no more.
At 100 brokers, 20 members ended with a failed commit. Eighteen had begun it on waking from a freeze, which is not scored. The other two had begun it 6 and 7 s before their freeze, during the loss of a zone and during a partition.
So the infinity stands for a real stall, of a length that the run cannot tell.

**The wait of 10.1 s as late groups joined** did not recur: in the second of that join the longest wait was 153 ms at 100 brokers and 177 ms at 400. Its cause was not found.

## What was still slow

The loss of a quarter of the brokers stalled deliveries for 5 s at 100 brokers, for under 4 s in the simulator, and for 17 to 35 s at 400 real brokers. In the 16 s that followed the second such loss, a broker had 3,400 connections
in place of 1,200, and a machine 41,000 packets a second in place of 25,000, the busiest 76,000. Brokers logged 50 to 200 false suspicions a second, and went on sealing segments of living writers.

The suspect was the rule that [a permit needs both followers](offline-ranges.md): with a zone down, every batch was confirmed with a coordinator. That has [been changed](offline-ranges.md#excluding-a-follower), and was [not the whole cause](congestion.md).
Why a hundredth of the deliveries waited until the brokers returned, in that run only, was not found, and it has not recurred.

## A thousand simulated brokers

Profiles of `keel-lab scale --brokers 1000` found work in every broker that grew with the cluster. It was removed in 51abfa17, with no change in `trace_hash` ([samples](results/scale/simulated-1000-profiles.txt)).

| Work | How often | Share of the samples |
|---|---|---|
| A scan of all members, for a former disk of the sender | each gossip message | 35% while the cluster forms |
| A new table of all brokers' liveness, and an update of every vnode's route | each leader hint, and each broker's new incarnation | 25% while members join |
| A count of the living, and a search for brokers that are not known to be up | five times and once a second, even when idle | part of the 5% to 13% of each round of gossip |
| A map of all leaders | each route that a client asks for | over 2% while members join |

Under steady load the simulator's own event queue took 25%, and was rewritten (6d1bc3a3). The rest of that profile is flat, so the time still follows the number of frames.
A change in one broker's condition still makes every broker build a new table, once in a turn.

**The runs then found a storm that was newer than the runs on real machines.** Ten seconds after the cluster began, every broker [audited its copies](surplus-copies.md) with every vnode.
That was 640,000 to 986,000 dials in one second. After a zone's loss, deliveries fell to a thousandth for the two seconds that were simulated ([raw](results/scale/simulated-1000-zone-loss-with-audit.csv)).
Now an empty disk is not audited, and each page of an audit waits a random time that grows with the ring.

## An overload that batching cannot absorb

The first overload made each packet so costly that brokers would have needed two cores. **It was no overload**: more frames shared each packet, and deliveries kept pace with the records sent. It remains as `COSTLY_PACKETS`.

`OVERLOAD` now sends ten times the usual rate, and `--disk-speed` sets what brokers can carry. With disks of 1 MB a second, records of 2 KB and five topics for each broker, 21 brokers kept up with 16 records a second
in each topic, though with a standing backlog, and not with 20. So the usual rate is 3.25, and the overload 32.5. Even a perfect cluster would need 12.5 s to clear that backlog.

At 400 brokers, nine tenths of the backlog had gone after 12 s, and all of it after 21 s. No member lost its session. During the overload, deliveries fell to little over half of the capacity, and there were 4,000 dials a second.
The likely cause of the first is that these new brokers were still preallocating journal files, since the 21 brokers delivered as little in their first 12 s. Neither was looked into.
Waits rose again, to 2.5 s, in the run's last seconds, and so its final check failed. They were late and not lost: the same run, with 7 s in place of 2 for the last deliveries, got them all, the last after 6.5 s ([raw](results/scale/slow-disks-400-overload-longer-drain.csv)).

The write buffer is scaled with the disk, to one second of its writes, as the default is for a disk of 128 MB a second. A first trial left it at 16 MiB, with a disk of 0.5 MB a second and over four times the capacity.
**That cluster had not recovered 20 s later.** Nothing bounds the time for which a disk's queue may last, only its bytes.

## Wrong guesses

- That a pass in the simulator would carry over. Two of the four problems above came from hundreds of clients sharing one process, which it does not model.
- That the steady load had a hot spot. A profile at 400 brokers showed none. The virtual network costs more CPU time than the brokers do.
- That subscribing to a watcher could wait until a peer is slow. Clients then dialled most when the cluster could least afford it, so they now subscribe beforehand (395d438b).

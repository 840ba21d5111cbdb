# A congested network

## The problem

With [permits going on while a follower is down](offline-ranges.md#excluding-a-follower), the loss of a quarter of 400 brokers was expected to settle sooner. It collapsed instead, and had not recovered when the run ended 80 s later.
The machines had four cores, of which the virtual network took over a third, and half a core was idle before the loss.

| For each machine | Before the loss | 30 s after it |
|---|---|---|
| A broker machine's packets a second | 25,000 | 54,000, counting the idle machines too |
| A load generator's dials a second | 16 | 3,600 |
| Deliveries a second, of the whole cluster | 450,000 | 90,000 |

Brokers logged 150 to 200 false suspicions a second, each of which ended within a few seconds. So the queues were in the network, outside any loop, and two defences never acted:
timeouts stretched only when a loop missed its ticks, and batches grew only when a loop's turns did. The simulator charges packets to the loops, which is why it had always recovered.

## What was changed

| Cause | Change |
|---|---|
| A connection's timeouts doubled only after its own false suspicion, and in a storm most connections are new | A late answer doubles them too. When a fifth of the peers are late, so do the whole pool's, Raft's and gossip's |
| A writer sent a packet for each record, however slow the network | At most three small messages are in flight to a follower |
| Once brokers were connected to most others, each had subscribed to reports on all of them | A pool of over 24 connections subscribes only where it needs to |
| A client that had lost its watcher pinged each quiet broker every 0.4 s | Not while its pool is slow |
| Three quarters of the dials in the first second, in the simulator, went to dead brokers | The gap grows fourfold |
| A broker that had stalled dialled twelve random brokers every 2 s | It asks its gossip neighbours first |
| Segments were moved off degraded brokers in the middle of the overload | Moves and repairs are 4 to 64 times rarer while the pool is slow |

The changes are 3e218693 to b7c1495f. `CongestedNetworkTest` lets the round trip grow to 1.2 s, and allows no seal and no election. It failed before, and twice more on the way: an idle pool had no evidence of its own, and gossip kept its fixed timeouts.

## What it gave

One run for each cell, with the [raw results](results/README.md#scale). "Settled" is the end of the last second with a p99 over 100 ms. The runs differ in several changes, so none is credited alone.

| A quarter of the brokers killed, all in one zone | Before | After |
|---|---|---|
| 96 brokers, four cores a machine | settled in 20 s; the longest wait 18.6 s | 7 s; 6.2 s |
| 400 brokers, four cores | collapse | 14 s, and one more bad second at 18; 21.5 s |
| 400 brokers, six cores | not run | 4.5 s; 5.1 s |
| The first records of a run, at 400 brokers on four cores | overloaded for 40 s | for 4 s |

## Options

| Option | Outcome |
|---|---|
| A client waits twice as long while a watcher reports the peer responsive | Built and dropped. A client whose own path had failed took 1.8 s to notice, and `WatcherTest` holds that to 0.9 |
| Ping less often as the timeouts double | Built and dropped. The longer silence itself then counted as a late answer, so a connection never calmed down |
| Double all of gossip's waits with the pool's | Built and narrowed (0e97123d). In seed 327 a minority then took a record after 5.3 s. With none doubled, a round trip of 1.2 s made a false minority |
| The in-flight limit for messages of any size | Built and narrowed to messages under 8 KiB. Large ones need several packets anyway |
| Brokers announce congestion to their clients | Not built. A client's own evidence is thin, so it may give up one connection wrongly, but that no longer spreads |
| Keep a silent socket open | Not built. It saves the dial, but not the look-up and the resending, which cost more |

## One broker, 171 elections

In the full run on six cores, the longest stall came 5 s after a lost broker had joined again. With one vnode for each broker, the only broker with a leadership to spare was half of the ring away,
and `LeaderBalancer` shifted a leadership along the whole path at once. A path now has at most eight steps (c831057c), so a distant broker may keep two leaderships while another has none. In the next run the return's longest wait was 982 ms.

## The price

After a late answer, a peer that really fails is given up within 4 s, in place of 0.6 or 0.9. In the run on four cores a paused machine stalled a few deliveries for 4.1 s, beside a second broker that was slow; on six cores the longest was 1.6 s.

## Wrong guesses

- That confirming every batch was the whole cause. Without it the same loss collapsed, on hosts that were busier than before.
- That more cores would lower the steady p99. They did not. The hosts withheld over a core from more than a dozen of the larger machines, which may be why.
- That `MinorityDetectorTest` failed after these changes because of a bad sample. It had passed only narrowly: a minority pinged its missing brokers in the roster's order. It now shuffles them.

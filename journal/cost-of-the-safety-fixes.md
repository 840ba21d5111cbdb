# The cost of the safety fixes

## The problem

After e470320 came a new failure detector, a stricter permit, the flush watermark and replicated session timeouts, and none was timed. The slice then gave 15,000 events
for each core, where 18,600 had been quoted, and the host might have been the cause. So the old and new commits were run in turn on one machine.

## What was measured

Medians of seeds 3 to 5, with halved phases. [Performance](benchmarks-up-to-9e5c7478.md#since-that-comparison) has the ranges ([raw](results/cost-of-the-safety-fixes.jsonl)).

| From e470320 | To | Stall, ms | p99, ms | Events for each core |
|---|---|---|---|---|
| `tidewater-slice-failover` | 46b12add | 313 to 345 | 10.9 to 13.0 | 19,470 to 16,579 |
| `paused-leader` | 46b12add | 918 to 828 | 15.5 to 12.1 | 3,402 to 3,168 |
| `tidewater-slice` | d749145e | 86 to 101 | 12.9 to 16.5 | 18,055 to 15,906 |

The code is the cause. The kill's median stall is a tenth higher, but all three runs lie within the old range of 302 to 364. A fault keeps its length when phases are halved,
so a broker was down for over half of the scored time of the failover.

## Where the CPU went

These are JFR samples of smaller loads on a busy machine ([counts](results/cost-of-the-safety-fixes-profiles.txt)). No cause was confirmed by removing it and timing again.

- **While a follower is down, every batch is confirmed** ([why](offline-ranges.md)). The control thread then takes about 150 samples in 5 s, against about 40 before the kill,
  and 45 at e470320. Most of the difference is ReadIndex rounds and their messages, and little is the checking of claims. This is the one large cost.
- **With no fault there is no single cause.** Of about 5,400 samples, the journal's thread gained 84, of which the watermark had 18, and the control thread 226. The walk over
  every member at each tick (`SessionTimeouts.forEachChange`) had about 80, and the metrics about 60. Clock polls did not show.
- **Delivery waits for the slower follower.** On the failover the p99 of acknowledgments stayed at about 10.2 ms, while that of deliveries rose by 2 ms.
- **The slice writes 15.4 GB where it wrote 11.5.** At 46b12add the smaller failover wrote no more than at e470320. The likely cause is 2493efc7, which merges the files
  that used to be left alone, [to bound their number](storage-after-a-year.md). The profiled load was too small to show it.

## What was won back

[Sorted runs](sorted-runs.md) removed the merges, and `forEachChange` no longer looks up a punctual member. The slice then ran in turn with e470320 ([raw](results/sorted-runs-slice.jsonl)).
The host withheld up to 350 s of CPU in a run, which spoiled the p99 of seeds 3 and 4 for both commits.

| Seeds 3, 4, 5 | p99, ms | Events for each core | GB written |
|---|---|---|---|
| e470320 | 62.9, 39.1, 15.1 | 17,248, 17,984, 17,108 | 11.3, 11.2, 11.4 |
| With sorted runs | 75.5, 46.9, 15.3 | 17,543, 16,813, 16,077 | 10.8, 11.0, 11.0 |

The extra bytes are gone. Events for each core are 2.5% lower by the medians, but 6% lower in seeds 4 and 5, and a usual second's p99 is still 1 to 2 ms higher. So "within 3%" is not shown.
The longest stall was also higher with each seed: 411, 199 and 128 ms against 226, 119 and 93. The host withheld more CPU from each of those runs than from its pair.

## What was not done

The other costs remain. The options for the first, all untried:

| Option | Its price |
|---|---|
| Pace the `Gate`'s requests, so that more claims share a round | Adds to every delivery's wait while a broker is down, and p99 ranks above events for each core |
| Record in the vnode that a follower is out of sync, as Kafka's ISR does, and no longer count its fence | A Raft entry for each segment and failure. If that follower is then the sole survivor, the group waits for the operator |
| Roll a segment as soon as a follower is down, as BookKeeper changes an ensemble | A seal and a repair for each segment at every restart. No help in a cluster of three |

At 400 brokers one failure affects about one segment in 200, where on the slice's four it affects two in three or more. So the cost matters to small clusters, and when a zone is lost.

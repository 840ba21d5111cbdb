# The second tuning of the main job

## The problem

After [the first](first-tuning.md), the slice's p99 was about 50 ms and the stampede collapsed. A profile of the *generators* showed them taking twice
the brokers' CPU, and a pointer chase showed why everything is dear: on these virtual machines a miss of the second-level cache costs 270 to 500 ns, or half of that
in huge pages, and the first touch of a fresh page up to 12 µs. So the work was to touch fewer objects, wake fewer threads, and keep nothing for the collector.

Others of its decisions have files of their own: [batches as bytes](batches-as-bytes.md), [direct I/O](direct-io.md), [writing once](writing-once.md),
[the codec](compiled-codec.md), [commits](cheap-commits.md), [failovers](what-a-failover-costs.md) and [idle cost](idle-cost.md).

## What was kept

| Change | Commit | Evidence, from single runs |
|---|---|---|
| The generator wakes no thread for an event or a delivery, and has touched huge pages | fb1eaba, eea023c | its CPU on the slice fell from about 1,450 s to 750, with all else below |
| The writer hands what it commits to readers that keep up | 56ffe89 | reading had been 6% of the brokers' CPU |
| Small frames go straight to the kernel, past Netty's queue | eea023c | the I/O threads' own code around `send` fell from 15% of their time to 6% |
| Long timers share pages | b28148c | the timers' heap had been 5% of a client's loop; not timed alone |
| The compiler keeps branches that have not run yet | 9191c8f | a kill at the peak: 638 ms against 787, and the worst second of the return 63 ms against 232 |
| A loop rests longer, up to 4 ms, when it wakes late | f33df28 | twelve brokers at full counts: a p99 of 36 ms against 216 |

**Part of the gain in latency is the generator's**, since it shares the machine. The baseline cannot be run with the new one, so the two are not told apart.
`events_per_core_s` counts only brokers. Kafka's driver gains the same flags but not the same threads, since its client blocks.

## The rivals

`tidewater-peak-failover.json`, seeds 3, 4 and 5, the four in turn on 32 Intel Xeon cores, with occasional builds beside them at the lowest priority.
The p99 is of the 14 s before the kill, and the stall is the kill's. All twelve runs were correct.

| | As it is, f33df28 | Ask for every batch, fef8a91 | Acknowledge on all three, b31c694 | Never rest, b89a0a3 |
|---|---|---|---|---|
| `stall_max_ms` | 398, 500, 542 | 426, 617, 408 | 597, 590, 661 | 488, 620, 551 |
| `steady_p50_ms` | 12.4, 14.3, 15.0 | 22.7, 22.7, 21.8 | 12.8, 13.2, 15.5 | 16.5, 20.7, 20.2 |
| `steady_p99_ms` | 57, 58, 34 | 103, 126, 52 | 36, 37, 56 | 47, 56, 53 |
| `events_per_core_s` | 16,862, 16,837, 15,688 | 13,060, 12,843, 13,034 | 17,726, 17,373, 16,637 | 15,345, 14,775, 14,804 |
| `extra_requests` | 5,882, 6,504, 6,552 | 5,679, 6,249, 5,820 | 13,878, 14,340, 15,391 | 6,570, 7,573, 7,223 |

- **Permits stay.** Asking adds 8 ms to the median and a quarter to the cost, and stalls no less.
- **The majority stays.** All three is no slower while all is well, and 3 to 6% cheaper in each seed. But a failure then seals every segment that the broker
  followed too: twice the requests, and a longer stall in each seed. The brokers shared one disk, which hides the slow follower that a majority rides out.
- **Resting stays**, for a lower median and a tenth less CPU; the p99 does not tell them apart. It was not timed for each kind of connection by itself.

Earlier, at 0eee4ec on AMD EPYC, one run each of 14 s at the peak. The first and last columns also paid for fresh page cache, about a core:

| | Turns of 1 ms, two I/O threads | No rest | 2 ms | One I/O thread | No I/O thread | Shenandoah |
|---|---|---|---|---|---|---|
| p50, p99 in ms | 7.7, 18.1 | 3.5, 22.9 | 11.6, 18.5 | 8.6, 15.7 | 11.3, 26.1 | 8.3, 17.8 |
| `events_per_core_s` | 14,571 | 11,693 | 18,782 | 18,780 | 20,540 | 13,628 |

So there is an I/O thread for each thousand connections. The slice then has one, which is 65 to 75% busy at the peak and probably sets its p99; two deserve another trial.

## Wrong guesses

- *A collector without pauses would be needed.* Once batches were bytes, G1 paused for 3 to 4 ms on the slice, and generational Shenandoah took twice the memory for the same p99.
  At full counts G1 still pauses for 10 to 17 ms, and up to 100 in a failover.
- *Four thousand connections for an I/O thread* (b28148c). Members connect first, so one I/O thread had nearly all the deliveries.
- *Clients' redials cost nothing.* Six thousand clients dialled a dead broker 20,000 times in the first second, about a sixth of their loops' time.
- *Resting for up to 10 ms would help the stampede too.* It did not: those loops are full of work, not of waking.

## What limits it now

At the slice's peak the brokers take 5.5 cores: 2.8 in the I/O threads, three quarters of that in the kernel; 1.5 on the data loops; 0.5 for the journals; 0.3 each for
sorting and control. A connection gets a frame every 5 ms, so by arithmetic even holding frames for 4 ms would save only a fifth of the calls. The generators take 8 cores.

## Where it ended

These are whole runs, seeds 3, 4
and 5, with default settings, on 32 AMD EPYC cores. All were correct. The baseline and f33df28 ran in turn.

| | `tidewater-slice`, baseline | `tidewater-slice`, f33df28 | `tidewater-slice-failover`, 102665e |
|---|---|---|---|
| met the target | no, no, no | no, yes, no | no, yes, yes |
| `stall_max_ms` | 2,558, 659, 1,344 | 166, 143, 160 | 607, 420, 369 |
| `steady_p99_ms` | 1,284, 264, 675 | 30.8, 21.0, 26.0 | 46.4, 18.4, 18.4 |
| `steady_p50_ms` | 294, 133, 123 | 13.8, 10.1, 13.0 | 21.0, 8.4, 8.6 |
| `starved` | 2,940 each | 0 each | 0 each |
| `events_per_core_s` | 14,054, 13,832, 14,615 | 15,006, 17,644, 17,136 | 16,755, 18,543, 18,776 |
| largest broker, MiB | 2,283, 4,266, 4,454 | 544, 522, 530 | 557, 566, 587 |
| CPU seconds that the host withheld | 189, 16, 40 | 27, 2, 65 | 271, 1, 3 |

The load generator shares the machine, and the same tuning halved its CPU, so some of the gain in latency is its own. Kafka has not been
run on the slices since, nor has a search for capacity. Against [Kafka's figures at the baseline](the-baseline.md), which were limited by the old generator, Keel does twice the events for each core on the slice.

`firehose` at 77259a1, seeds 2, 3 and 4, the two in turn on 32 Intel Xeon cores. All six runs were correct and met the target. Keel flushes everything, and Kafka here does not.

| | Keel | Kafka |
|---|---|---|
| `steady_p99_ms` | 17.7, 17.8, 18.5 | 19.0, 15.6, 14.7 |
| `stall_max_ms` | 64, 75, 72 | 128, 100, 67 |
| `events_per_core_s` | 84,022, 87,107, 86,456 | 23,683, 23,281, 26,311 |
| largest broker, MiB | 510, 517, 524 | 2,973, 2,978, 3,002 |
| written, GiB | 22.9 each | 10.7 each |

One run of `tidewater-one-machine` there was correct and missed the target: a stall of 1,538 ms, a p99 of 41 ms, 42 starved, a `settle_s` of 36, and 602 MiB.

One run each of Keel's own hard cases, on Intel Xeon, midway through that tuning and on a shared machine:

| | `lumpy` | `wide` | `history` | `restarts` | `lost-disk` |
|---|---|---|---|---|---|
| `stall_max_ms` | 48 | 112 | 160 | 373 | 591 |
| `steady_p99_ms` | 30.8 | 28.7 | 30.4 | 10.5 | 13.8 |

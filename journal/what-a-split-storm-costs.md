# What a split storm costs

## The problem

[`split-storm`](the-three-stories.md) had a p99 of 145 to 801 ms. To see whose fault that was, it was run on 8 cores with 5 brokers, a fifth of its topics, groups, churn
and rate, and two hot topics at their full rate. Every delivery of over 40 ms was listed with its topic, its group and the time of its acknowledgment.
These are single runs on a virtual machine whose speed varied from one to the next.

## It was mostly not the splits

The slow deliveries came in bursts across *all* topics, and were late already at their acknowledgment.

- **Every ten seconds, the generator's collector.** Each cycle of generational Shenandoah in its log, at 42, 52, 62 and 72 s, matched a second with a p99 of
  250 to 540 ms. It does not stop threads, but it slows them for several hundred milliseconds, and loops that are well loaded fall behind.
  The parallel collector, with a young generation twice as large, stops them for 32 ms every 17 s. So generators now use that (be58896), Kafka's too.

  | | Shenandoah | The same, profiled | Parallel | The same, profiled |
  |---|---|---|---|---|
  | p99 in the spike, ms | 234 | 338 | 50 | 83 |
  | `starved` | 6,135 | 8,892 | 10 | 26 |
  | `stall_max_ms` | 697 | 1,087 | 290 | 315 |
  | `send_lag_p99_ms` | 34 | 56 | 2.5 | 4.1 |

  **That is a gain in the measuring and not in Keel**, though an application with a busy client should choose its collector likewise.
- **In the first seconds of churn, the compilers**, which took up to 2.2 of the 8 cores.
- **When the late groups join, all at once**: one second with a p99 of 140 to 200 ms. No loop was busy with their reads for long. The second's extra work was
  compiling (1 core), reading files (0.3) and starting the members (0.3). It is not cured.

## What is the protocol's

| In the run with the parallel collector | Longest wait |
|---|---|
| a hot range's producers and lone readers, at a split | 25 to 75 ms |
| a group with an idle member, which is given one half | 65 to 170 ms |

Together that was about 2,000 slow deliveries in 2.9 million. A hot topic showed no delay in the 3 s before it split.

The handover is two generations, each with a revocation: one asks for the release, and one follows it. In the simulator, with 10 ms for each message, the idle
member had billed its first record 597 ms after the split. Two small things were changed. The commit that a release waits for is no longer held for company,
which was up to 34 ms. And a look-up that leads to a sealed segment names the active ones after it, which saves a reader who is just behind a second look-up.

*Revoking as soon as the generation changes*, without waiting for a member to ask, made that 564 ms. It was not kept: the gain is small, and
`PermitTest`'s story of a coordinator that is cut off while it revokes would have had to be rewritten.

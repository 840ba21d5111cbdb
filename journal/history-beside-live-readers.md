# History beside live readers

## The problem

Lagging streams were bounded in memory, but not in rate. They also filled their connection's whole share, which sent that connection's live streams to queue behind them.

## What was built

- **`HistoryThrottle`** limits lagging streams' reads from disk to 64 MiB a second on each broker, plus as much as it delivers live. With no live delivery for a second there is no limit.
- **History takes half of a connection's share**, and a stream that has just fallen off the tail goes ahead of history for as long as memory has its records.
- **`cold-history.json`** stores over 30 GB, wipes a broker, drops the brokers' files from the page cache, and lets a fifth of the groups read from the start during the rebuild.
  `catch_up_p99_ms` is the live readers' p99 while they do.

## Choosing the rate

One short run each, with 9 GB stored and 1.9 GB of history read ([raw](results/history-throttle.jsonl)). The host withheld most CPU around the first, so the throttle's gain may be overstated.

| MiB a second | `catch_up_p99_ms` | `catch_up_s` |
|---|---|---|
| no limit | 69 | 7.6 |
| 192 | 26 | 5.9 |
| **64** | 21 | 8.1 |

## The whole workload

Two runs of `bin/keel-lab bench workloads/cold-history.json`, on 32 cores and one virtual disk ([raw](results/cold-history.jsonl)). As the cache was dropped the brokers held 29.8 GB, having just lost 9.5 GB to the wipe.

| Seed | Live p99 during both, ms | Its worst second | History, MB/s | Rebuild, MB/s |
|---|---|---|---|---|
| 17 | 17.4 | 26 | 211, for 35 s | 125, for 76 s |
| 18 | 15.5 | 29 | 201, for 40 s | 124, for 77 s |

The history's rate is its events times their mean size of 2,765 bytes, and the rebuild's is the lost disk's bytes over `repair_s`. Live traffic was 10,000 events a second.
Before the history was read, the wipe's own second had a p99 of 287 and 327 ms, and one just after the restart 34 and 38. The host's cache, under the virtual disk, could not be dropped.

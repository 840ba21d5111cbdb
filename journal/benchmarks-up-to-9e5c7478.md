# Benchmarks up to 9e5c7478

Each table is of the commits that it names. [Performance](../docs/performance.md) has the current figures, and the commands.

**On many small streams Keel did 1.8 to 4.8 times Kafka's events for each core, in [an unequal comparison](#what-is-unequal). It meets its latency target on the slice, and missed it at the full counts when last run.**

Brokers and load generators shared one virtual machine of 32 AMD EPYC cores and one ext4 disk, over loopback, on a host with other tenants. A flush took 0.26 to 0.42 ms. Keel has its default
settings, at 127a437, which predates the present [failure detector](../docs/failure-detection.md). Kafka is 4.4, [tuned](tuning-kafka.md). The two ran in turn. Cells give the range over seeds 3 to 5, with none discarded, and every run was correct.
The raw results are in [`beside-kafka.jsonl`](results/beside-kafka.jsonl). [`workloads/README.md`](../workloads/README.md) defines the files, the figures and the target.

## What is unequal

- **Connections.** A Keel client's members share its connections, while each Kafka member is a whole consumer with its own. On the slice that was about 2,450 connections against 14,000. An application with one member in each process would not have that saving, and was not measured.
- **Memory.** Kafka's heap is fixed, at a 32nd of the machine's memory, and no smaller one was tried. Keel's grows as needed. So the rows of memory show Kafka's setting, not its need.
- **Batching.** Kafka's `linger.ms` was tried only at 5 and 10, and `fetch.min.bytes` and `fetch.max.wait.ms` only at their defaults. Other values might lower its latency or its CPU. Keel's batching was tuned on these very files.
- **The generator** has [fast paths for Keel](second-tuning.md): it wakes no thread for an event or a delivery, where Kafka's blocking consumer needs a thread for each member. It shares the machine with the brokers, so this affects latency.
  `events_per_core_s` counts only brokers.
- **The fault.** Only a kill was compared. Keel notices the closed sockets at once, while Kafka waits out a session of 1 s. A pause or a partition, which Keel must wait out too, was not compared.
- **The host** [withheld more CPU](results/README.md#beside-kafka) during Kafka's runs, most of all in seed 3, which gave its worst latencies.
- **In Kafka's favour**, it acknowledges records that are only in memory, and skips forced splits.

## A broker is killed, at a size that both hold

`tidewater-eighth-failover`: 125 topics, 375 groups, up to 14,000 events a second.

| | Keel | Kafka |
|---|---|---|
| `stall_max_ms` | 177 to 195 | 1,727 to 2,168 |
| `steady_p99_ms` | 7.8 to 8.5 | 17.7 to 37.5 |
| `starved` | 0 | 0 |
| `commit_p99_ms` | 39.6 to 39.9 | 13.8 to 27.3 |
| `events_per_core_s` | 3,754 to 4,181 | 872 to 927 |
| largest broker, MiB | 452 to 470 | 3,099 to 3,123 |
| written to disk, MiB | 3,192 to 3,260 | 798 to 801 |

## The slice

`tidewater-slice`: 1,000 topics, 3,000 groups, up to 112,500 events a second.

| | Keel | Kafka |
|---|---|---|
| `stall_max_ms` | 108 to 111 | 1,175 to 1,846 |
| `steady_p99_ms` | 17.2 to 19.9 | 587 to 990 |
| `starved` | 0 | 2,940 |
| `commit_p99_ms` | 45.6 to 46.4 | 338 to 549 |
| `events_per_core_s` | 14,974 to 15,443 | 8,021 to 8,479 |
| largest broker, MiB | 455 to 481 | 2,579 to 3,151 |
| written to disk, MiB | 21,184 to 21,387 | 9,173 to 9,212 |

Kafka and its clients fill the machine, so its runs are limited by the generator, and its waits here are no fair measure of it.
Kafka flushing every append was last run [at the baseline](the-baseline.md):
it fell a minute behind, at 8,200 to 9,200 events for each core ([`baseline.csv`](results/baseline.csv)).

## Since that comparison

Keel alone, in turn with e470320, which predates the present failure detector and several safety fixes. Phases were halved (`--time-factor 0.5`) and faults kept their length.
Cells give the range over seeds 3 to 5, and every run was correct ([raw](results/slice-at-d44540e2.jsonl)).

| | Commit | `stall_max_ms` | `steady_p99_ms` | `commit_p99_ms` | `events_per_core_s` |
|---|---|---|---|---|---|
| `tidewater-slice-failover` | e470320 | 307 to 352 | 11.7 to 16.7 | 44.0 to 47.2 | 17,763 to 18,808 |
| | d44540e2 | 372 to 503 | 12.9 to 26.4 | 44.0 to 49.8 | 16,479 to 17,355 |
| `tidewater-slice` | e470320 | 72 to 88 | 11.6 to 12.9 | 44.0 to 44.3 | 17,221 to 17,914 |
| | d44540e2 | 100 to 116 | 13.5 to 14.9 | 44.3 to 45.1 | 15,663 to 16,572 |

**The stall at a kill is longer in all three seeds, and the slice's events for each core are 4% to 13% lower.** It writes 4% less. [The journal](cost-of-the-safety-fixes.md) has some causes of the cost; that of the stall was not looked for.
`paused-leader` stalled 878 to 898 ms at 27925628 ([raw](results/stalls-at-27925628.jsonl)), and 846 to 1,035 at e470320, on another machine of the same kind.

## One busy topic

The two were last compared over several seeds at [the baseline](the-baseline.md), before Keel was tuned. On `firehose` ([`baseline.csv`](results/baseline.csv), round 2):

| | Keel, 4871260 | Kafka | Kafka, flushing |
|---|---|---|---|
| `steady_p99_ms` | 84.9, 76.0, 44.8 | 25.4, 12.0, 11.8 | 147, 129, 179 |
| `events_per_core_s` | 69,820, 68,840, 62,465 | 27,149, 26,027, 29,391 | 82,729, 82,425, 84,382 |

## With TLS

`--system keel-tls` puts [TLS](../docs/security.md#tls) on every connection. It ran in turn with `keel` on one machine of 32 cores, without access tokens, and with shortened phases
(`--time-factor` 0.4 for the slice, and 0.5 for the firehose). Cells give the range over three seeds, and every run was correct ([raw](results/tls-cost.jsonl)).

| | | `events_per_core_s` | `steady_p50_ms` | `steady_p99_ms` | `stall_max_ms` | clients' CPU, s |
|---|---|---|---|---|---|---|
| `tidewater-slice` | plaintext | 15,020 to 15,340 | 8.8 to 11.6 | 17.3 to 23.5 | 101 to 149 | 230 to 233 |
| | TLS | 12,347 to 13,158 | 14.7 to 24.8 | 37.5 to 46.1 | 182 to 244 | 285 to 302 |
| `firehose` | plaintext | 68,103 to 84,968 | 7.8 to 9.6 | 13.2 to 18.2 | 79 to 115 | 72 to 89 |
| | TLS | 58,469 to 60,430 | 9.6 to 11.5 | 17.7 to 36.7 | 91 to 130 | 103 to 107 |

**TLS costs about a sixth of the events for each core. It doubles the slice's p99, which then misses its goal of 25 ms.** The other figures on this page are without TLS.
A full handshake adds [about 0.5 ms](tls.md#the-cost-of-a-handshake) of a broker's CPU.

## Against what Keel set out to reach

| | Goal | Measured | |
|---|---|---|---|
| Stall at a kill | 2,000 ms | 177 to 195, at an eighth of the slice | met at that size |
| The slice's p99 | 25 ms | 17.2 to 19.9 | met |
| | a fifth of Kafka's | Kafka was limited by the generator | **not shown** |
| The slice's events for each core | 3 times Kafka's | 1.8 to 1.9 times | **missed** |

The other goals have not been measured again, and the output of their last runs was not kept, so only [the journal](third-tuning.md) quotes them.
Those runs **missed** the goals for the slice's and the firehose's capacity, the slice's p99 with a kill, `tidewater-one-machine`, `coordinator-stampede`, `split-storm` and `restarts`.
They did not show that Keel matches Kafka on the firehose.

## Each client

`bin/client-throughput` sends records of 256 B under 1,000 keys to a new topic, as fast as one producer can, through one broker of a dev cluster. Over gRPC one member reads and commits them at the same time.
Cells give the range of [six runs](results/client-throughput.txt) at 767a0c98 and 1a224ac7, with the three brokers and the clients on one idle machine of 32 cores. Each lasts 3 to 7 s, so it shows no sustained rate.

| Client | Records a second | Goal of 100,000 |
|---|---|---|
| gRPC, Java stub, committed | 286,000 to 308,000; 186,000 to 210,000 on brokers that have just started | met |
| gRPC, Node.js, committed | 107,000 to 124,000 | none set |
| gRPC, Python, committed | 33,000 to 38,000 | none set |
| Kafka's Java producer, default settings | 61,000 to 69,000 | **missed** |
| the same, with [`--kafka-partitions`](../docs/from-kafka.md#a-fast-producer) at 16 on the brokers | 292,000 to 346,000 | met |
| the same, with one partition and `batch.size=262144` | 397,000 to 431,000 | met |

Kafka's rows are now too high, as the next table shows.

## What the fixes cost

The [numbered bugs](bugs.md) were fixed after every run above. These are three runs of each build in turn ([raw](results/cost-of-the-numbered-fixes.csv)).
The host withheld much CPU from the old build's first run, which is given in brackets.

| | Before, 204c6c0b | After, b1ccd3b3 |
|---|---|---|
| `tidewater-slice-failover`: events a second for each core | 15,800 to 16,300 (16,400) | 13,500 to 13,600 |
| its p99, ms | 13.8 to 14.0 (399) | 18.9 to 21.1 |
| its stall at the kill, ms | 385 to 404 (620) | 401 to 466 |
| gRPC, Java stub, records a second | 341,000 (214,000) | 351,000 to 364,000 |
| gRPC, Node.js | 134,000 to 143,000 (103,000) | 128,000 to 143,000 |
| gRPC, Python | 39,000 to 42,000 (29,000) | 39,000 to 44,000 |
| Kafka's Java producer, default settings | 79,000 to 82,000 (48,000) | 32,000 to 44,000 |
| the same, with 16 partitions | 329,000 to 355,000 (223,000) | 157,000 to 194,000 |
| the same, with `batch.size=262144` | 469,000 to 486,000 (311,000) | 268,000 to 310,000 |

Each Kafka batch now [takes a Raft entry](bugs/03-kafka-gap-loses-records.md). The slice's loss was not traced: the [second fsync](bugs/01-watermark-not-durable.md) explains only a part.

The later fixes were measured in the same way, on a busier host, so compare only within a table.

| | Before, 6c609cc1 | After, 78fa5391 |
|---|---|---|
| `tidewater-slice-failover`: events a second for each core | 12,200 to 12,600 | 12,300 to 12,600 |
| its median and p99, ms | 11.4 to 13.3; 22.7 to 27.8 | 15.9 to 17.6; 26.9 to 31.9 |
| its stall at the kill, ms | 555 to 615 | 452 to 524 |
| gRPC, Java stub, records a second | 287,000 to 332,000 | 311,000 to 337,000 |
| Kafka's Java producer, default settings | 31,000 to 36,000 | 20,000 to 22,000 |
| the same, with 16 partitions | 156,000 to 166,000 | 85,000 to 95,000 |
| the same, with `batch.size=262144` | 248,000 to 275,000 | 176,000 to 211,000 |

A Kafka batch takes [a second Raft entry](bugs/102-batch-in-flight-stored-again.md). An acknowledgment waits for [the slowest replica](bugs/116-tail-of-the-last-second.md), and on the slice's four brokers for [a quorum's echo](bugs/83-first-seconds-of-a-minority.md). These were not measured apart.

The fixes from 1ba2d6ed to 96432109, among them [a Raft commit's wait for its slowest voter](bugs/109-rollback-without-a-witness.md), cost the slice little that three runs can show. The clients' throughput was not measured again.

| `tidewater-slice-failover` | Before | After |
|---|---|---|
| Events a second for each core | 12,100 to 12,800 | 12,200 to 12,500 |
| Median and p99, ms | 15.3 to 17.8; 24.2 to 39.3 | 14.9 to 15.3; 25.3 to 25.8 |
| p99 of a commit, ms | 48.8 to 53.7 | 50.9 to 52.4 |
| Stall at the kill, ms | 500 to 555 | 488 to 665 |

Nor did those from b8602bc2 to d02c9d04, among them [a hash for each of a Kafka batch's records](bugs/245-resend-cut-differently.md).

| | Before | After |
|---|---|---|
| `tidewater-slice-failover`: events a second for each core | 11,800 to 12,500 | 12,100 to 12,400 |
| its median and p99, ms | 15.3 to 17.3; 26.9 to 36.4 | 15.2 to 15.9; 25.6 to 28.8 |
| its stall at the kill, ms | 493 to 556 | 525 to 656 |
| Kafka's Java producer, default settings | 21,100 to 21,500 | 20,800 to 22,100 |
| the same, with 16 partitions | 79,000 to 84,000 | 84,000 to 88,000 |
| the same, with `batch.size=262144` | 159,000 to 167,000 | 160,000 to 162,000 |

Nor did the last, from 36ada87a to 9948f1b8. These runs were over loopback, where [the limit on TCP segments](bugs/298-packets-too-large-for-the-path.md) does not apply.

| `tidewater-slice-failover` | Before | After |
|---|---|---|
| Events a second for each core | 11,700 to 12,500 | 11,700 to 12,400 |
| Median and p99, ms | 13.6 to 14.2; 23.6 to 24.6 | 13.6 to 14.9; 24.5 to 26.3 |
| Stall at the kill, ms | 490 to 615 | 568 to 629 |

The slice has four brokers. **With hundreds, [a minority's refusal](bugs/83-first-seconds-of-a-minority.md) costs far more**: on 400 simulated brokers, twice the p99 and over three times the CPU.

# Raw results

A figure in `README.md` or `docs/` must have its raw result here. The output of the tunings' benchmarks, and of the long
`simulate` and `chaos` runs up to e470320, was not kept: the journal has only the figures that were copied from it.

| File | What ran |
|---|---|
| `simulate.jsonl`, `chaos.jsonl` | The totals of `simulate --runs 1120` from each of 18 first seeds at 2b4c0f43, of later runs that name their commits, and of `chaos --brokers 5 --seconds 600` at 83427df0 |
| [`outside-checks.md`](outside-checks.md) | Every run of [the independent checks](../../checks/README.md): its commit, seed, faults, counts and breaches |
| [`checks-up-to-9e5c7478.md`](checks-up-to-9e5c7478.md) | The outcomes of `simulate`, `chaos` and the independent checks up to that commit |
| [`changed-tests.md`](changed-tests.md) | The tests and checkers that changed after 9e5c7478, compared with their old forms |
| [`original-reproductions.md`](original-reproductions.md) | The first reproductions of bugs 1 to 82, at 6652f934 |
| `stalls-at-27925628.jsonl` | `bench --time-factor 0.5` on an otherwise idle virtual machine of 32 AMD EPYC cores. The host withheld 87 s of CPU time from seed 3, and under 10 s from the others |
| `grow-and-drain/resize.txt` | Three runs of [`keel-lab resize`](../zones-load-and-drains.md#6-to-12-to-6-brokers), on an overloaded machine |
| `access-tokens.txt` | `SimCluster.withAccessTokens` with 400 brokers and 5,000 [tokens](../access-tokens.md#what-it-costs): the size of the saved list, and how long five revocations took to spread |
| `age.jsonl` | [`keel-lab age`](../storage-after-a-year.md) at a0dc9cec, one line for each age, on an idle machine |
| `compression.csv` | [`CompressionCosts.java`](../compression/CompressionCosts.java), on a busy machine |
| `sorted-runs-slice.jsonl` | [`tidewater-slice` with halved phases](../cost-of-the-safety-fixes.md#what-was-won-back), in the order run. `runs` is this design with the history throttle. `vcpu_wait_s` is the CPU that the host withheld, for `runs` also during the next file's run |
| `sorted-runs-overload.csv` | [`OverloadTest`'s slow disks](../sorted-runs.md#a-sorter-that-falls-behind) with other settings and seeds, at 2c16fd07 and with sorted runs on top of it. The test's step is 512 KiB |
| `history-throttle.jsonl` | [`cold-history` with phases of 25, 17 and 15 s](../history-beside-live-readers.md), at three rates of the throttle |
| `cold-history.jsonl` | [`cold-history`](../history-beside-live-readers.md), on an otherwise idle machine of 32 cores |
| `bytes-written-one-machine.txt` | [`tidewater-one-machine`](../bytes-written.md), by cause, and at e470320 |
| `bytes-written.txt` | [A quarter of `tidewater-one-machine`](../bytes-written.md), with a counter on each write |
| `baseline.csv` | [The baseline](../the-baseline.md): one row of scores for each `bench` run of Keel at 4871260 and of Kafka |
| `test-times.txt` | [`bin/test`](../test-time.md) on 32 cores, on 2, and twice on JDK 21 |
| `operator-trial.txt` | [An operator's trial](../logs-and-metrics.md#a-trial-as-an-operator): alerts, status and the brokers' merged logs, on a busy machine |
| `overload-scenarios-before.txt`, `overload-scenarios-after.txt` | [Three overloaded scenarios](../overload.md#the-race-for-room), each held fixed while the seed varied. That was done by replacing the `Simulation`'s scenario, so the replay commands in them give other runs |
| `stalling-minority.txt` | [`MajoritySamplerTest`](../counting-the-reachable.md), with 400 seeds in place of 25 |
| `vnode-growth-objects.csv`, `vnode-growth-pages.csv`, `segment-pages-heap-or-file.txt` | [`VnodeGrowthBenchmark`](../sealed-segment-pages.md) before and with pages, and `SegmentIndexComparison` of 3aefa82c, on a busy machine |
| `vnode-split-60-brokers.csv`, `vnode-split-400-brokers.csv` | [`keel-lab scale --disturbance VNODE_SPLIT`](../splitting-vnodes.md), just after 8d54b15c and before sealed segments were paged. The run of 400 was stopped early |
| `simulate-after-admission-queue.txt` | `simulate --seed 1 --runs 2500`, at e470320 with the admission queue and the proof of majority |

## Scale

`scale/machines.jsonl` has the figures of each `bench` run on separate machines, with its commit, each second's p50, p99 and longest wait, and the brokers' use of their machines. Faults were applied from outside, so the scores count them as steady time:

| Run | Faults, by the second at which each began |
|---|---|
| `100-faults` | 78 a machine paused for 8 s; 99 six machines' brokers killed, and 119 started again; 154 six machines cut off for 10 s |
| `400-first-faults` | 73 a machine paused; 92 25 machines cut off for 10 s; 125 100 brokers killed |
| `400-second-faults` | 74 one broker killed; 95 a machine paused; 114 100 brokers killed, and 135 started again; 182 25 machines cut off for 10 s |
| `96-loss-before`, `96-loss-after` | 56 24 brokers killed. The first is marked incorrect: two topics were not audited, probably because their auditor's three seeds were all among the dead. A new client then read every topic to its end |
| `400-third-faults` | 71 a machine paused; 96 100 brokers killed, and 121 started again |
| `400-six-cores-faults` | 61 a machine paused; 86 100 brokers killed, and 109 started again; 153 25 machines cut off for 10 s |
| `400-six-cores-full` | 200 one broker killed, and 300 started again |
| `400-four-cores-full` | 208 one broker killed, and 308 started again; 372 a machine paused, 4 s before the load ended. One run before it was stopped by mistake during its audit, and has no result |

`scale/400-collapse.csv` is the progress of a run that [collapsed](../congestion.md), and was never scored.

`scale/waiting-readers.csv` sums up the runs of [three designs](../waiting-readers.md), at drafts of 7cf41209 (`--rate 0 --seconds 0 --recovery 36`) and of a7b83757 (`--disturbance PAUSE --seconds 4 --recovery 2`).
Its frames, cores and connections are of the last 4 s before the pause, or before the end.

These ran on eight cores of a virtual machine of 32 AMD EPYC cores, with other work on all of them. *Before* is 1ba2d6ed, and *after* is that with the fixes of bugs 83, 190 and 191.

| In `scale/` | What ran |
|---|---|
| `gate-400-*.csv` | `keel-lab scale --topics 5 --rate 15`, for [bug 83](../bugs/83-first-seconds-of-a-minority.md). `two-gates` is a draft in which each loop made rounds of its own, and was stopped early |
| `planning.txt` | The CPU time of `ReplicaPlanner.plan` on `PlannerFixture`, with every move made in its second round. Before, only the first four rounds were timed |
| `many-vnodes.txt` | Real brokers with many vnodes each: idle, and then under a small `bench` with a kill from outside |
| `cut-of-two-simulated.txt` | Each second of `RetriesDuringACutTest`'s cut, with 400 topics |
| `eight-cores.jsonl` | Every `bench` run, in order. The first cut has 4,000 events a second and one fault, whose two brokers shared no vnode. The last has one fault and no churn |
| `chaos-30-brokers.jsonl` | `chaos --brokers 30`, with the first compiler only: as it is, which [failed](../the-three-stories.md#on-eight-cores), and with `RoundTraffic.BURST_GAP` changed for a fifth of the rate |
| `outside-13-brokers.txt` | `outside --brokers 13 --seconds 60 --pace 0.5 --faults minority,bridge` at 2c4e017b |

In the files that have no `offered` column, "overload" is what is now `COSTLY_PACKETS`.
`scale/simulated-400-*.csv` are runs of `keel-lab scale --topics 10 --rate 37.5`, [before and after](../failure-detector.md) the new failure detector. `scale/simulated-1000-*.csv` have `--brokers 1000 --topics 5 --rate 75`, at 9df3b8a7.
`simulated-1000-zone-loss-with-audit.csv` is the same at 27925628, and `simulated-1000-profiles.txt` has profiles.
`checked-1000-*.csv` have `--brokers 1000 --topics 5 --rate 15`, and `slow-disks-*.csv` have `--topics 5 --per-client 2 --padding 2100 --disk-speed 1000000`, both at a draft of a7b83757 that lacked the commits since 1a224ac7.
The exception is `slow-disks-21-large-buffer.csv`, with `--rate 15 --padding 500 --disk-speed 500000` at a draft of 27925628.
A file without `drain` rows is of a run that was stopped early, before its deliveries were checked.

## The producer's window

`window-growth.txt` has the twentyfold story of `OverloadTest` on eight seeds, for three divisors of the window's growth after a response of 250 ms or more. [The journal](../overload.md#a-window-that-never-settled) reads it.

`overload-seeds.txt` has its two cases of slow disks on other seeds, before and after the fix of [bug 207](../bugs/207-one-refusal-costs-throughput.md).

## The console

`console.txt` has a line for each step of a visit in headless Chromium: to three real brokers, three times, and to 400 simulated ones. [The entry](../console.md#at-the-customers-counts) says how they were set up.

## The cost of the safety fixes

`cost-of-the-safety-fixes.jsonl` has the main figures of each run of `bin/keel-lab bench workloads/WORKLOAD.json --seed SEED --time-factor 0.5 --json`, to two decimals, in the order run, with none discarded.
Each pair of commits ran in turn on its own otherwise idle virtual machine of 32 AMD EPYC cores. `cost-of-the-safety-fixes-profiles.txt` has the counts of the profiles.

## Beside Kafka

`beside-kafka.jsonl` has one line for each run of `bin/keel-lab bench workloads/WORKLOAD.json --system SYSTEM --seed SEED --json` at 127a437, in the order run, on an otherwise idle
virtual machine that each line describes. `jq` kept the scalar figures, to two decimals, and for the failover each second's p99, to a millisecond.
The host's own count of the seconds that the virtual CPUs waited, in the same order: 225.94, 7.93, 44.26, 0.62, 16.68, 1.66, 260.98, 2.48, 54.63, 7.49, 134.94, 3.34.

## Each client's throughput

`client-throughput.txt` has six runs of `bin/client-throughput`, in the order run and with none discarded, on an otherwise idle virtual machine of 32 AMD EPYC cores, with JDK 25,
Node.js 20.20 and Python 3.11. Its two commits have the same brokers and clients. `kafka-listener/without-linger.txt` says how it was made.
| `age-before.txt` | [`keel-lab age`](../storage-after-a-year.md#a-whole-broker) before catalog rows moved to disk, and before expiry was paced; and one run after both. All on a busy machine |
| `tls-cost.jsonl` | [`bench` with and without TLS](../benchmarks-up-to-9e5c7478.md#with-tls), in turn: `keel` at 9ac23f98, and `keel-tls` at 2c16fd07, which adds only tests |
| `tls-handshakes.csv` | [`HandshakeBenchmark`](../tls.md#the-cost-of-a-handshake) at 2c16fd07 |
| `tls-chaos.jsonl` | [`chaos --tls`](../tls.md#tests) at 2c16fd07 and at 31f41289, on a busy machine |
| `quiet-year.csv` | [`QuietYearBenchmark`](../sealed-segment-pages.md#a-year-of-quiet-topics), with the changes of dbb25673 to e7da4e35, and at 20eda643 |
| `rolling-upgrade.txt` | [`RollingUpgradeIT`](../feature-level.md#on-real-processes), every run, on a busy machine |
| `age-broker-flags.jsonl` | [`keel-lab age --days 365`](../storage-after-a-year.md#numbers) at 12c87010, with a broker's flags for the collector |
| `second-independent-check.json` | The totals of [independent clients and their checker](checks-up-to-9e5c7478.md), at d44540e2 |
| `slice-at-d44540e2.jsonl` | [The slice and its failover](../benchmarks-up-to-9e5c7478.md#since-that-comparison), in turn with e470320, on an otherwise idle virtual machine of 32 cores |
| `slice-at-057ece58.csv` | [The current figures](../../docs/performance.md): `bench workloads/tidewater-slice-failover.json --time-factor 0.5`, in turn with the release 9e5c7478, on a virtual machine of 32 AMD EPYC cores. The host was busy: the CPUs waited 120 to 327 s a run, and the release's latencies are 2 to 4 times those on a quiet host |
| `fuzz.txt` | [`bin/fuzz`](../../docs/fuzzing.md#fuzzing), ten minutes of each fuzzer, on a busy machine |
| `restart-model.txt` | [`checks/model/run --all`](../restart-rule-model.md): each search, and the shortest trace of each mutant |
| `zone-power-cut.txt` | [A zone's power cut](../restart-rule-for-segments.md#a-zones-power-cut), at 100 and 400 simulated brokers |
| `breaking-the-restart-rule.txt` | Faults that were aimed at [the restart rule](../../docs/restarts.md) on real brokers, and what they found |
| `flood.txt` | [`keel-lab flood`](../../docs/fuzzing.md#floods), every run on an otherwise idle virtual machine of 32 AMD EPYC cores |
| `watermark-fsync.csv` | [The watermark's fsync](../bugs/01-watermark-not-durable.md), before and after in turn, with `--time-factor 0.3`, on a virtual machine of 32 cores. `host_wait_s` is how long its cores waited for the host's in a pair of runs |
| `cost-of-the-numbered-fixes.csv` | [What the fixes cost](../benchmarks-up-to-9e5c7478.md#what-the-fixes-cost): `bin/client-throughput` in records a second, and `tidewater-slice-failover` with `--time-factor 0.3`, old and new in turn on a virtual machine of 32 cores |

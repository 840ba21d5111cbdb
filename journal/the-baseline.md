# The baseline beside Kafka

This is the baseline: the broker of commit 4871260, before any tuning, beside Apache Kafka 4.4. [Later benchmarks](benchmarks-up-to-9e5c7478.md) have an entry of their own.

- **Keel loses to Kafka with its default flushing on one busy topic**, in latency and by far in capacity. Kafka then acknowledges what is
  only in memory, and Keel only what is on disk. Kafka flushing every append is slower than Keel, but spends less CPU.
- **Keel wins on many topics with a broker killed**, at a size that Kafka holds. Keel meets the target there, but misses it on `firehose`
  and on the whole slices.
- The kernel counts far more bytes written for Keel than for Kafka.

```sh
git checkout a2bdfe7 && git cherry-pick a3b2c4d   # that broker, with the Kafka driver and files of these runs
for seed in 3 4 5; do for system in kafka kafka-flush keel; do   # seeds 2 3 4 for firehose.json
  bin/keel-lab bench workloads/tidewater-eighth-failover.json --system $system --seed $seed --json
done; done > results.json
bin/keel-lab report results.json --html results.html
bin/keel-lab bench workloads/firehose-short.json --capacity --system keel --rate-factor 0.5   # 1.6 for kafka
```

[`workloads/README.md`](../workloads/README.md) defines the files, the figures and the target. Each run lists its system's settings, and
[`tuning-kafka.md`](tuning-kafka.md) explains Kafka's. Kafka skips forced splits. Cells give the median and range of
three seeds, with none discarded. Every run in the two tables was correct. [`baseline.csv`](results/baseline.csv) has them as round 2, and as round 1
the earlier runs, spoiled ones included.

Brokers and clients shared one virtual machine of 32 AMD EPYC cores and one ext4 disk, over loopback with no added delay. Its host had other
tenants. A flush took 0.25 to 0.38 ms, the disk flushed 560 to 1,670 MB/s from one run to the next, and a round trip took about 0.1 ms.

## `firehose`

One topic at 300,000 events/s, seeds 2 to 4.

| | Keel | Kafka | Kafka, flushing |
|---|---|---|---|
| runs that met the target | 0 of 3 | 2 of 3 | 0 of 3 |
| `stall_max_ms` | 139 (90.2 to 153) | 69.8 (54.2 to 99.2) | 225 (201 to 304) |
| `steady_p99_ms` | 76.0 (44.8 to 84.9) | 12.0 (11.8 to 25.4) | 147 (129 to 179) |
| `steady_p50_ms` | 13.2 (13.0 to 15.3) | 5.6 (5.4 to 8.5) | 71.8 (70.3 to 81.8) |
| `starved` | 0 | 0 | 1 |
| `events_per_core_s` | 68,840 (62,465 to 69,820) | 27,149 (26,027 to 29,391) | 82,729 (82,425 to 84,382) |
| `peak_server_mib` | 3,997 (2,541 to 5,325) | 2,994 (2,991 to 2,998) | 2,545 (2,541 to 2,661) |
| `written_mib` | 41,617 (40,267 to 44,795) | 10,994 (10,982 to 11,004) | 12,140 (12,016 to 12,149) |
| `send_lag_p99_ms` | 1.4 (0.8 to 1.4) | 1.2 (0.7 to 2.8) | 4.4 (1.4 to 22.0) |

One run of Kafka flushing was limited by the generator (a send lag above 5 ms). Two of Keel's runs slowed for their last 12 s or so, for no
known reason. In round 1 the same broker had a p99 of 43 and 45 ms, and of 18 s in a run from which the host withheld CPU.

## `tidewater-eighth-failover`

125 topics and 375 groups at 9,375 events/s, with the busiest broker killed at a peak of 14,063. Seeds 3 to 5. This is
`tidewater-slice-failover` at an eighth of its counts and rates, with a warm-up of 30 s in place of 20, 65 scored seconds in place of 100,
and the broker down for 15 s in place of 30. At a quarter, trials of Kafka were on the edge of being limited by the generator.

| | Keel | Kafka | Kafka, flushing |
|---|---|---|---|
| runs that met the target | 3 of 3 | 1 of 3 | 0 of 3 |
| `stall_max_ms` | 281 (228 to 362) | 2,290 (1,731 to 2,372) | 2,445 (1,750 to 2,552) |
| `steady_p99_ms` | 10.2 (9.0 to 12.9) | 16.5 (16.4 to 20.6) | 294 (246 to 306) |
| `steady_p50_ms` | 2.1 (2.0 to 2.3) | 8.2 (7.8 to 9.4) | 86.0 (82.3 to 114) |
| `starved` | 0 | 0 | 270 (269 to 328) |
| `events_per_core_s` | 1,839 (1,838 to 1,847) | 942 (930 to 957) | 923 (900 to 961) |
| `peak_server_mib` | 1,864 (1,744 to 2,574) | 3,079 (3,068 to 3,106) | 2,982 (2,964 to 3,053) |
| `written_mib` | 131,632 (131,227 to 133,431) | 803 (802 to 804) | 3,267 (3,053 to 3,274) |
| `send_lag_p99_ms` | 0.7 (0.6 to 0.7) | 1.5 (1.2 to 2.2) | 1.2 (1.1 to 1.3) |

A killed process closes its sockets, which Keel's brokers notice at once, while Kafka waits out a session of 1 s. A silent failure was not
compared. `written_mib` is what the kernel charged to the servers. Keel's comes to 2 GiB/s here, more than this disk flushes, so it must
overstate what reached the disk; the first tuning found why.

## Capacity

One search each on `firehose-short`, seed 2, so these are rough. Kafka flushing was not searched.

| | Keel | Kafka |
|---|---|---|
| Highest rate that met the target, events/s | 27,700 | 460,000 |
| `steady_p99_ms` there | 21.4 | 17.7 |
| Lowest rate that missed it, and its `steady_p99_ms` | 28,900: 25.4 | 480,000: 32.8 |

Keel's limit is its tail and not its throughput, as `firehose` shows. Kafka's may be higher than this: its one miss was its first run, and
may have been noise.

## The whole slices

Keel misses the target on both. Kafka's brokers and clients together fill the machine, so all its runs were limited by the generator, and
they had earlier settings. **Its figures here are no fair comparison**; that needs generators on other hosts (`bench --listen`, and
`keel-lab generate` there). These are round 1, at 4871260, seeds 3 to 5.

| | Keel | Kafka | Kafka, flushing |
|---|---|---|---|
| `tidewater-slice`: correct runs | 3 of 3 | 3 of 3 | 3 of 3 |
| `steady_p99_ms` | 181 (175 to 182) | 1,049 (847 to 1,091) | 57,982 (52,882 to 60,130) |
| `stall_max_ms` | 492 (482 to 523) | 1,345 (1,255 to 1,564) | 66,757 (66,584 to 70,005) |
| `events_per_core_s` | 14,025 (13,980 to 14,107) | 6,883 (6,719 to 7,287) | 8,517 (8,186 to 9,173) |
| `tidewater-slice-failover`, on Intel Xeon: correct runs | 3 of 3 | 2 of 3 | 1 of 3 |
| `steady_p99_ms` | 2,466 (1,585 to 13,355) | | |
| `stall_max_ms` | 7,611 (4,888 to 41,743) | | |

On the failover file all three fell behind at the peak, so the stalls are mostly backlog, and two of Keel's runs were limited by the
generator too. No run had a violation: those that were not correct left records undelivered.

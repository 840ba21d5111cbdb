# Tuning Kafka

A comparison is worth nothing if the other side was set up to lose. `KafkaTuning` holds every setting, and each result
repeats them. This says which were tried, and which were only reasoned.

## First trials

Each row is one run of `tidewater-slice` with default flushing, seed 3, and `--time-factor 0.25`, on 32 cores that
other work shared. The warm-up was then 5 s, and Kafka needs about 35 s. So the rows rank settings, roughly, and say
nothing of what Kafka achieves. All were correct, and all were marked as limited by the generator.

| Change from the row above | Cores taken by other work | p50 | p99 | Send lag p99 |
|---|---|---|---|---|
| `linger.ms` 5, heartbeats every 1 s | 4 to 7 | 20.9 s | 29.3 s | 22.4 s |
| `linger.ms` 10, heartbeats every 3 s | 4 to 6 | 27.0 s | 34.9 s | 22.3 s |
| Indexes of 128 KiB, heartbeats every 1.5 s | 0 | 1.0 s | 15.8 s | 6.1 s |
| Members rest while their records come late (`FetchPacer`) | 2 to 3 | 1.3 s | 5.6 s | 12.5 ms |

- **Joining.** When 3,977 members joined at once, some were put out of their groups before setup was over. They now join
  a few at a time.
- **A wrong guess.** A consumer does not wait in its network loop while a heartbeat is overdue, which looked like the
  cause of the collapse in the first row. Rarer heartbeats did not help. They are now as rare as lets a leaving member
  hand over within the target's 2 s.
- **Indexes.** In the first two rows almost nothing moved for 20 s, while replica fetchers took up to five cores. Each
  of some 3,000 logs maps two sparse 10 MiB indexes, and this disk reads ahead 8 MiB. With small indexes the stall was
  gone. The machine was also quieter, so the cause is likely and not proven.
- **Pace.** With no rest, consumers took 15 of the 32 cores and starved the feeds. With it they took 9. A fixed fetch
  wait of hundreds of milliseconds would save as much, but would miss the 25 ms target at every rate.

Kafka's clients and brokers together still fill the machine on this file, and the clients take the larger part. Even
with no events, the slice's consumers kept 8 or more cores busy. Generators on other hosts would do Kafka more justice.

## Second trials

The first settings were chosen on a machine that Kafka had filled, and did not suit a size that it holds. These are single
runs on a machine of 32 cores that ran nothing else, at a2bdfe7 with settings changed. *New* is one request in flight,
`linger.ms` 5 (the default) in place of 10, batches of up to 256 KiB in place of 64, allocated as they grow, and a broker
session of 1 s with heartbeats every 200 ms in place of 3 s and 500 ms. They were changed together. The parts of the slice
had 25 s of warm-up and 27 s at the peak rate, with a broker killed for good. All were correct.

| File | Flushing | Settings | p50, ms | p99, ms | Stall, ms | Send lag p99, ms |
|---|---|---|---|---|---|---|
| `firehose-short` | no | old | 9.2 | 21.1 | 41 | 0.8 |
| `firehose-short` | no | new | 7.7 | 18.0 | 70 | 2.4 |
| `firehose-short` | yes | new | 89 | 181 | 283 | 2.1 |
| Half the slice | no | new | 157 | 495 | 5,325 | 17.0 |
| A quarter | yes | new | 459 | 1,141 | 3,633 | 4.8 |
| A quarter | no | new, and consumers' `retry.backoff.ms` 100 (the default) in place of 250 | 37 | 151 | 2,650 | 5.4 |

The last row's settings were kept, in a3b2c4d. None of them has been tried on the whole slice, where so short a session may not be stable.

- **One request in flight.** A broker serves one request of a connection at a time, so the other four only queued there,
  each with flushes of its own to come. With five, a shortened run of `firehose` with flushing at c330778 had a p99 of 1,351 ms.
- **An eighth.** A quarter was on the edge of the 5 ms that marks a run as limited by the generator, so the comparison is
  made at an eighth. Sizes between were not tried. Counts were cut along with rates, because idle consumers cost cores too.

## Reasoned, and not compared

- Three dedicated controllers, so that no kill takes a leader and the active controller together.
- One partition for a quiet topic, even if members then idle, since each costs its own batches, fetches and flushes.
- No broker session shorter than 1 s was tried.
- `reconnect.backoff.max.ms` of 100. A client asks for new leaders when it fails to reach a dead one, and by default those
  attempts spread out to a second apart.
- Members rest only while the machine is over 75% busy (`CpuPressure`). Records that are late because of flushes, or of a
  failover, come no sooner for a rest, and it was adding up to 400 ms to their wait.
- The thread counts, and above all those for flushing every append.

## Silence

A consumer sends heartbeats from a thread of its own, and has no switch to stop it. `HeartbeatBlocker` holds that thread where it
records a metric. Closing such a consumer hung at first, because closing waits for the thread and for the lock that it
holds. `KafkaMemberIT` will fail if a release of Kafka lets the thread escape.

## Pace, as first written, was unfair

It had not been tried on `firehose`. There a fetch holds more records than one poll returns, so its last poll is short, and once a
member was 50 ms behind it rested after every fetch and never caught up. All six of Kafka's baseline runs of that file left 13 million
records undelivered. A member now rests only after a fetch that was small as a whole. `FetchPacerTest` holds it to that.

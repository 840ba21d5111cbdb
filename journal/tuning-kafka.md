# Tuning Kafka

A comparison is worth nothing if the other side was set up to lose. `Tuning` holds every setting, and each result
repeats them. This says which were tried, and which were only reasoned.

## Trials

Each row is one run of `tidewater-slice` with default flushing, seed 3, and `--time-factor 0.25`, on 32 cores that
other work shared. The warm-up was then 5 s, and Kafka needs about 35 s. So the rows rank settings, roughly, and say
nothing of what Kafka achieves. All were correct, and all were marked as limited by the generator.

| Change from the row above | Cores taken by other work | p50 | p99 | Send lag p99 |
|---|---|---|---|---|
| `linger.ms` 5, heartbeats every 1 s | 4 to 7 | 20.9 s | 29.3 s | 22.4 s |
| `linger.ms` 10, heartbeats every 3 s | 4 to 6 | 27.0 s | 34.9 s | 22.3 s |
| Indexes of 128 KiB, heartbeats every 1.5 s | 0 | 1.0 s | 15.8 s | 6.1 s |
| Members rest while their records come late (`Pace`) | 2 to 3 | 1.3 s | 5.6 s | 12.5 ms |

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

## Reasoned, and not compared

- Three dedicated controllers, so that no kill takes a leader and the active controller together.
- One partition for a quiet topic, even if members then idle, since each costs its own batches, fetches and flushes.
- A broker session of 3 s with heartbeats every 500 ms. Nothing shorter was tried.
- The thread counts, and above all those for flushing every append.

## Silence

A consumer sends heartbeats from a thread of its own, and has no switch to stop it. `Gag` holds that thread where it
records a metric. Closing such a consumer hung at first, because closing waits for the thread and for the lock that it
holds. `KafkaMemberIT` will fail if a release of Kafka lets the thread escape.

## Pace, as first written, was unfair

It had not been tried on `firehose`. There a fetch holds more records than one poll returns, so its last poll is short, and once a
member was 50 ms behind it rested after every fetch and never caught up. All six of Kafka's baseline runs of that file left 13 million
records undelivered. A member now rests only after a fetch that was small as a whole. One run of `firehose` since, on the Xeon, was
correct, with a p99 of 212 ms and limited by the generator. The slices have not been run again.

# The third tuning of the main job

## The problem

After [the second](second-tuning.md), the slice's p99 was 21 to 31 ms, though most of its seconds had one of 15 to 18. So each loop was made to log, for
every second, how many turns it took and how long they were, and that was laid beside the waits of the same second.

Other decisions of this round have files of their own: [batching](batching-on-each-connection.md), [failing over in bulk](failing-over-in-bulk.md),
[replacing a follower](replacing-a-follower.md), [the split storm](what-a-split-storm-costs.md), [idle cost](idle-cost.md), [memory](a-brokers-memory.md),
[a firehose's small batches](small-batches-of-a-firehose.md) and [following without futures](following-without-futures.md).

## What was found

The figures are of single runs of 14 s at the slice's peak, on 32 Intel Xeon cores of a shared host. The same build's cost varied by a quarter from one minute to the next,
so they show causes and not sizes.

**The bad seconds were merges.** All four brokers filled sixteen files at the same moment, and each rewrote 512 MiB flat out. For five seconds a flush took three times as
long. In the sixth, when the sixteen were deleted from a disk that trims, one took 34 ms and the p99 was 49.

- Tidying now rests three times as long as it works, and deletes one file at a time (e8e4bd4), unless room is short. With merges so paced, the worst second's p99 was 24 and 31 ms,
  against 50 and 58 before.
- Merging is a certain cost, for a read of history that may never come. A read now goes on through sixteen files, so a run of 16 KiB reads well enough, and only files of shorter
  runs are merged (e5afc0b); the bar was 128 KiB. Such a run then writes about 3,600 MiB where it wrote 5,300. With 2,000 topics and a third of the groups joining late, they
  caught up in 1.47 s against 1.30 with the old bar. The price is more files, and a quiet segment's history that takes more searching.

**An I/O thread did not batch.** Its own comment said that a busy one writes more with each call. But since small frames had begun to go straight to the kernel, each turn of the
data loop made calls of its own, however many turns were waiting. Now a socket is written once in an I/O thread's turn, and only after what was read has been passed on (1d3e012).

**Loops rested too long on a machine with cores to spare.** A thread wakes 140 µs late here even then, which made turns of 1.4 ms, and a record waits for about nine.
With turns held to 1 ms the median was 9.8 ms against 14.0. But at full counts that gave a p99 of 127 ms against 17, with 35,000 wakings of I/O threads a second. What differs is how much
a turn holds. So only a turn of little work is lengthened (e13fcbe).

**A stream that opened after a split waited behind readers of history**, for up to a whole rotation of their reads. Every other turn now goes to streams that open near their end (ae173be).
In the story that tests it, 206 pages of history used to go first, and now under 50.

## Wrong guesses

- *A second I/O thread would be nearly free.* Four for each broker took the p99 from 13.0 to 11.7 ms, for 0.6 core more: about 60 µs for each extra waking. An I/O thread for each thousand connections stays.
- *Keeping the compiler's unused branches must cost a good deal.* It does make each capturing lambda a call into the JVM, 5% of a data loop. But without those flags
  the data loops took 0.52 of what the I/O threads did, against 0.54 with them.
- *Guesses at types make a failover slow.* Without them a short stampede stalled for 2,032 ms, and with them for 1,803.
- *Shortened runs would do for Kafka.* With a warm-up of 8 s, where it needs 35, it fell 27 and 59 s behind. Its 21,500 and 17,300 events for each core then count work done after the CPU was read, and are not used.
- Twenty minutes of trials were spoiled because they ran at the lowest priority by mistake. None is quoted here but the one of four I/O threads and one of paced merges.

## Why the slice misses three times Kafka's events for each core

At the slice's peak the four brokers take 5.1 cores on a good minute: 2.5 in the I/O threads, 1.4 on the data loops, 0.5 for the journals, 0.3 for sorting and 0.25 for control.

- **Four fifths of an I/O thread is the kernel**, and most of that is `send`, which over loopback also does the receiver's half of TCP. Each event makes three deliveries and an acknowledgment, each to a different
  socket, and a socket has a frame only every 6 to 8 ms. So no wait that fits within 25 ms can save even half of the calls. Turns of 3 ms with acknowledgments held for 15 gave 14% more
  events for each core than turns of 1 ms, and a p99 of 25.3 against 21.9. On the whole slice, on AMD EPYC, turns of 3 ms for I/O threads and 2.5 for data loops gave 20,847 events for each core
  and a p99 of 23.5, where the chosen ones gave 18,767 and 11.5. Three times Kafka's is 23,000, so even spending all the latency misses it. The p99 ranks higher, and was kept.
- **The data loop's profile is flat**: no method has 5%, and the largest are first touches of a segment's or a stream's objects, which miss the cache.
- Not built: sending all of a client's deliveries through one broker. By arithmetic that halves the calls with four brokers, saves next to nothing with twelve at full counts, and doubles them with 400.

The same costs set the slice's capacity, since a broker has one data loop, and here one I/O thread. On EPYC, with phases halved, one run at each rate:

| Times the file's rate | 1.61 | 2.05 | 2.31 | 2.46 | 2.63 | 3, while the host withheld CPU |
|---|---|---|---|---|---|---|
| `steady_p99_ms` | 15.4 | 20.3 | 22.3 | 28.3 | 90.7 | 69.7 |
| `events_per_core_s` | 24,381 | 27,897 | 30,070 | 29,737 | 32,299 | 32,587 |

So it carries three times the rate, in longer turns. Those runs were not profiled. The worst at 2.63 was the phase in which late groups read history.

## Why the firehose misses a million

It carries that, but [writes as fast as this disk flushes](small-batches-of-a-firehose.md), with data loops seven tenths busy. The p99 was 22.0 ms at 600,000 a second and just over 25 at 720,000, where a data
loop was over half busy and a record waits for three of its turns. Kafka's was 59 at 480,000 and 44 at 600,000: most of its seconds were better than Keel's, and a few far worse.

## Why the full counts miss

[Their runs](the-three-stories.md) have 20 cores busy before anything fails, and nothing batches: a connection has some ten frames a second. In the stampede the four brokers take 4.5 cores in
I/O threads, 2.1 on data loops and 1 for control, and the generators 10. A usual second's p99 is already 25 to 50 ms, and one in ten is near 100, with or without a fault. So `settle_s`, which runs to the last second over 100 ms,
reads 25 to 40 though the kill itself was over in 3 to 4 s. Its 200 MiB of old objects also keep G1 marking, with pauses of 10 ms, and up to 70.
On `tidewater-one-machine` the kill is over in 2 s, and what failed `settle_s` in seed 5 was two seconds of 105 and 129 ms when the broker was declared lost.
The split storm adds a hundred new members a second, which takes the control loops from 1.3 cores to 2.2 even before its spike.

**More than one data loop was not built**, and is the next thing to try: it is what limits the firehose, the slice's capacity and the stampede's three survivors.

## The hard cases

One run each at 2b750d3, on 8 AMD EPYC cores that brokers and generators filled, so they show little but that all were correct. **A graceful restart stalled for more than its 500 ms**;
on 32 cores it had been 373 ms in the last round, and was not run there again.

| | `lumpy` | `wide` | `history` | `restarts` | `lost-disk` |
|---|---|---|---|---|---|
| `stall_max_ms` | 79 | 173 | 1,091 | 864 | 691 |
| `steady_p99_ms` | 36 | 76 | 455 | 40 | 42 |
| CPU seconds that the host withheld | 11 | 64 | 4 | 74 | 45 |

The lab's ports must lie outside the system's ephemeral range. On that machine they did not, and about one start of twelve brokers in twenty lost a port to a dial. `PortBlock` now reads the range from the system.
Seed 13 of `idle` did not form a cluster at its first start, probably for that reason, and was run again.

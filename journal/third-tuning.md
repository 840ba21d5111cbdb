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
  runs are merged (e5afc0b); the bar was 128 KiB. The slice then writes 3.6 GiB where it wrote 5.3. With 2,000 topics and a third of the groups joining late, they
  caught up in 1.47 s against 1.30 with the old bar. The price is more files, and a quiet segment's history that takes more searching.

**A porter did not batch.** Its own comment said that a busy one writes more with each call. But since small frames had begun to go straight to the kernel, each turn of the
data loop made calls of its own, however many turns were waiting. Now a socket is written once in a porter's turn, and only after what was read has been passed on (1d3e012).

**Loops rested too long on a machine with cores to spare.** A thread wakes 140 µs late here even then, which made turns of 1.4 ms, and a record waits for about nine.
With turns held to 1 ms the median was 9.8 ms against 14.0. But at full counts that gave a p99 of 127 ms against 17, with 35,000 wakings of porters a second. What differs is how much
a turn holds. So only a turn of little work is lengthened (e13fcbe).

**A stream that opened after a split waited behind readers of history**, for up to a whole rotation of their reads. Every other turn now goes to streams that open near their end (ae173be).
In the story that tests it, 206 pages of history used to go first, and now under 50.

## Wrong guesses

- *A second porter would be nearly free.* Four for each broker took the p99 from 13.0 to 11.7 ms, for 0.6 core more: about 60 µs for each extra waking. A porter for each thousand connections stays.
- *Keeping the compiler's unused branches must cost a good deal.* It does make each capturing lambda a call into the JVM, 5% of a data loop. But without those flags
  the data loops took 0.52 of what the porters did, against 0.54 with them.
- *Guesses at types make a failover slow.* Without them a short stampede stalled for 2,032 ms, and with them for 1,803.
- Twenty minutes of trials were spoiled because they ran at the lowest priority by mistake. None is quoted here but the one of four porters and one of paced merges.

## Why three times Kafka's events for each core is out of reach

At the slice's peak the four brokers take 5.1 cores on a good minute: 2.5 in the porters, 1.4 on the data loops, 0.5 for the journals, 0.3 for sorting and 0.25 for control.

- **Four fifths of a porter is the kernel**, and most of that is `send`, which over loopback also does the receiver's half of TCP. Each event makes three deliveries and an acknowledgment, each to a different
  socket, and a socket has a frame only every 6 to 8 ms. So no wait that fits within 25 ms can save even half of the calls. Turns of 3 ms with acknowledgments held for 15 gave 14% more
  events for each core than turns of 1 ms, and a p99 of 25.3 against 21.9.
- **The data loop's profile is flat**: no method has 5%, and the largest are first touches of a segment's or a stream's objects, which miss the cache.
- Not built: sending all of a client's deliveries through one broker. By arithmetic that halves the calls with four brokers, saves next to nothing with twelve at full counts, and doubles them with 400.

The same costs set the slice's capacity, along with the generators, which take 6 to 9 cores at the file's rate.

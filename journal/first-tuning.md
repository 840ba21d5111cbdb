# The first tuning of the main job

## The problem

On `tidewater-slice` the baseline had a p99 of 180 ms. With [permits](permits.md) in place (a1ed79e), one profile at the peak rate, by
async-profiler on 32 AMD EPYC cores, showed two causes:

- **The data loop was about 85% busy**, and took 53% of the brokers' CPU: 15 points in `send`, 5 in `recv`, 9 in encoding, 6 in appending to
  the cache. Sorting took 20%, the control loop 11% and the journal 8%.
- **Collections paused for 38 ms at the median, and up to 167.** Every batch is several objects that live until they are sorted, and the JVM
  grew its heap to 11 GiB to collect less often.

The generators take twice the CPU that the brokers do, so the machine is nearly full and every figure is noisy.

## What was kept

A value is encoded in one pass (c821b46). A cached batch has fewer objects, and a tail is searched from its end (e806329). A loop that
takes over 5,000 frames a second rests until its turn has lasted 1 ms (9abf7d7). Clients' sockets are read and written by *I/O threads*, loops of
their own (5cab6fe). The heap is 1 to 4 GiB, with a young generation of 256 MiB (313b493).

Only the I/O threads were measured by themselves. The slice with its phases cut to 0.35, seeds 3, 4 and 5, the three in turn; all were correct:

| | Baseline, 4871260 | 313b493 | 313b493 without I/O threads |
|---|---|---|---|
| `steady_p99_ms` | 1,334, 319, 214 | 132, 46, 53 | 71, 68, 70 |
| `steady_p50_ms` | 256, 168, 109 | 24, 13, 14 | 32, 28, 31 |
| `stall_max_ms` | 2,143, 787, 415 | 310, 166, 228 | 255, 318, 265 |
| `starved` | 2,940 each | 12, 0, 0 | 0 each |
| `events_per_core_s` | 13,153, 14,209, 13,256 | 11,592, 11,692, 11,468 | 14,880, 15,092, 14,799 |
| Largest broker, MiB | 2,291 to 2,726 | 1,025 to 1,037 | 1,009 to 1,043 |

The host withheld 64 to 77 CPU-seconds during the baseline's first two runs, and 75 during the other two runs of seed 3. The first two
runs of seed 3 were limited by the generator. The last column is the same code with `ClientSession` dialling `Plane.DATA`.

**I/O threads are a real trade, and a close one.** They halve the median and cut the p99 by about a quarter on a quiet host, for 29% more CPU; and
on a machine that is short of CPU they did worse. They stay because latency ranks above cost. Fewer system calls would be better than either.

## Wrong guesses

- *A young generation of 48 MiB* (ecf7604) was meant to make pauses short. On the slice the median fell to between 9 and 27 ms, but there were five
  times as many, and [the stampede](the-three-stories.md) collapsed with it. No setting cures this: the cache must stop being objects.
- *`GCTimeRatio` alone would keep the heap small.* It still grew to 16 GiB, until it had a maximum.
- *ZGC* gave a p99 of 273 ms where G1 gave 671 just before and 99 just after (with resting), and 533 against 338 on another machine. These were single
  runs on busy hosts, so they show nothing; it did take 3.5 GiB.
- *Keel wrote seven times the bytes that Kafka did.* Mostly it did not. Linux caches a file in pieces as large as its first writes, and charges a
  whole piece to each small write: 234 kB for 4 kB, in a trial. Journal files are now filled 16 kB at a time.
- *A connection's backlog changes only on its own loop.* With I/O threads it does not, and a sort by it stopped three brokers in the first run.

What came next is in [the second tuning](second-tuning.md).

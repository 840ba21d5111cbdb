# Sealed segments in pages

## The problem

With no retention, each sealed segment was a graph of objects on the heap, and every snapshot encoded and stored them all, on the control loop. `VnodeGrowthBenchmark` ages one of
Tidewater's 64 vnodes by 105,000 segments a week. In the seventh week a snapshot took longer than the silence that costs an election. Status, lag, seek by time, re-replication and
retention each walked all segments in one turn. And every topic was rolled hourly, so 20,000 quiet topics made 175 million segments a year.

## First, fewer segments

A segment is now rolled for its age only if retention or the topic's settings ask for it (c9701f74). `QuietTopicTest` publishes for a year of the brokers' clocks, and nothing is sealed.
The hourly roll had also expired idle producers, which happens only at a seal. So a range is still rolled hourly while it remembers over 64 producers that are new or idle.

## Two designs

Both pack segments into immutable pages of 4,096, with a summary for each page and for each block of 64.

- **On the heap** (47d10f0c). A page's bytes are also a chunk of every snapshot, and are written to the journal once.
- **In a file** (3aefa82c), with only the summaries on the heap. This was built as an index and measured. It was not connected to Raft.

A year of one vnode, 5.1 million segments. The machine was busy, so the times are only indicative; "cold" is direct I/O on its SSD.

| | Heap | In a file, cached | In a file, cold |
|---|---|---|---|
| Heap | 151 MB | 0.8 MB | 0.8 MB |
| Locate: median, p99 | 78, 274 µs | 99, 234 µs | 181, 380 µs |
| Edit one segment: median, p99 | 244, 567 µs | 289, 592 µs | 695, 1,564 µs |

The guess that the file would be much slower was wrong. **The heap was chosen all the same**, for what these figures do not show. Applying a Raft entry would read the disk, so a slow disk would
stall elections and every vnode on the loop, and a damaged page would stop one replica in the middle of a command. The file needs its own compaction, scrub, share of a full disk and place in the
rollback check, all of which the journal already gives a chunk. And MicroRaft holds a snapshot's chunks in memory.

Joining neighbouring segments was not built: they lie on different brokers, so it would copy records.

## The result

| Week | Segments | Heap before, after (MB) | Stored by a snapshot before, after (MB) | Snapshot before, after (ms) | Restore before, after (ms) |
|---|---|---|---|---|---|
| 1 | 104,832 | 117, 8 | 17, 0.8 | 78, 2 | 80, 3 |
| 7 | 733,824 | 607, 26 | 119, 0.8 | 533, 1 | 589, 2 |
| 52 | 5,451,264 | not run, 160 | not run, 0.9 | not run, 2 | not run, 4 |

The benchmark still rolls every topic hourly, which is half of its segments. A look-up, a lag and a seek each took under 0.1 ms in week 52.

## What still grows

- **The heap, by 29 bytes for each segment.** [A budget](bugs/145-history-outside-every-budget.md) stops producers before it is full. To lift that limit, the file is the next step.
- The journal holds the pages, so a start reads them. It rewrites them once each time that it has advanced by at least twice their size.
- A new leader counts its segments, 8,192 in a turn, before it answers a request for status.
- A vnode's split writes the child's pages to the journal in one turn.

## A year of quiet topics

`QuietYearBenchmark` gives three simulated brokers 20,000 topics, a record a day in each, and a new producer id each week. After 365 days it restarts them all and reads 20 topics back whole.
One JVM holds all three brokers, their simulated disks and the client ([raw](results/quiet-year.csv)).

| Day | Heap, MiB | Of which the disks, at least | The rest |
|---|---|---|---|
| 1 | 184 | 10 | 174 |
| 100 | 922 | 596 | 326 |
| 365 | 1,861 | 1,375 | 486 |

So all three fit in one broker's default heap of 4 GiB, and the sampled topic sealed no segment. The rest grows with the producers that have gone, of which a range remembers 64 before it is rolled.
It was 872 MiB while each copy kept a hash table of them.

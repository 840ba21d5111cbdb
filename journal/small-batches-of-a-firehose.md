# The small batches of a firehose

## The problem

[Only batches of 16 KiB were written once](writing-once.md). `firehose` has 16 feeds and 12 ranges, so even at a million records a second each of its 192 lanes
takes 11 ms to gather that much. Every record was written twice, and the disk gave out at about 850,000 a second.

Either producers wait for larger batches, or storage stops needing them. All runs below are single, with three brokers and their load on one virtual machine of 8 cores,
whose speed varied a good deal from one run to the next.

## Producers do not wait

The rival (54aef56) keeps only three batches under 16 KiB in flight on a lane, where sending at once (f6cc871) allows eight. Two seeds, in turn:

| | At once | Three small batches |
|---|---|---|
| `firehose` at 400,000 a second: p50, p99 in ms | 9.2, 19.7; 17.8, 43.0 | 11.8, 27.0; 17.6, 38.3 |
| `events_per_core_s` | 150,000; 136,481 | 155,887; 151,798 |
| A quarter of the slice: p50, p99 in ms | 6.3, 16.7; 6.3, 12.8 | 8.8, 20.4; 6.5, 14.7 |
| `events_per_core_s` | 12,809; 12,571 | 10,513; 12,556 |

**Sending at once stays.** It had the lower p99 in three pairs of four, for 4 to 10% more CPU on the firehose and none on the slice. A turn of the client's loop
already gathers records, and so does the limit of eight once a broker is slow.

Five feeds at 300,000 a second load a lane as sixteen do at a million. There a usual second's p99 was 7 to 8 ms at once, 8 to 9 with three small batches, and 10 to 11 with two.
Holding a busy lane's records until there were 6 KiB, with the bar for a retained journal file at 4 KiB, did write them once, but made it 10 to 16. Neither of the last two was committed.

## Storage asks how dense a segment is (449204b)

The bar was there because each batch in a retained journal file is a read of its own. But if a segment has a twelfth of the file, one read of 256 KiB brings 21 KiB of it, however small
its batches are. So a batch now stays if it is large, or if its segment has at least 1/32 of the file. Batches under 512 bytes do not count towards keeping a file.

| | Twice | Dense segments once |
|---|---|---|
| 300,000 a second from five feeds: MiB written in 22 s | 11,096; 11,064 | 6,028 |
| p50, p99 in ms | 5.4, 12.5; 5.5, 12.9 | 5.5, 14.3 |
| 400,000 a second with retention of 10 s: MiB written a second | 684, 695 | 378, 381 |
| p99 in ms, which is that of the first rolls | 92, 210 | 82, 157 |

On 32 cores `firehose-short` was then carried at 1,020,000 a second, writing 940 MB/s to a disk that had flushed 870 in the trial before. **It missed the target**: the first
cold second left 900,000 records behind, and with so little to spare they took 25 s to work off. The last seconds' p99 was 25 to 28 ms. Each data loop took 0.7 of a core.
The journal has since handed the disk 2 MiB at a time (ba657d8), which `dd` found a quarter faster than 512 KiB on the smaller machine. That was not timed in a broker.

The smaller machine cannot hold the generator at such rates. With a throwaway client that keeps no trace, and a ramp of 17 s, it carried 850,000 a second with a p99 of 18 ms.
At a million it had 20 to 57 ms for eight seconds, and then fell seconds behind, for no known reason.

## What it costs

- A reader of one segment's history passes over the others' batches: twelve times the bytes on a firehose, and 32 at worst. They share the page cache. This was not timed from a cold cache.
- At first the scrub and a rewrite did the same for each segment in turn. Now the scrub goes in the file's order, and a rewrite holds the whole retained journal file in the heap.
- The index has an entry for each batch, up to a tenth of its size.

## What limits it now

The disk, and then rolls. A process's first three rolls under such a load stalled their ranges for 130 to 650 ms, written once or twice, and later ones for 40 to 130.
The files start with four ranges a broker, so how quickly one range spreads by splitting was not measured.

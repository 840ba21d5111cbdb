# The journal and sorted files pass the page cache by

## The problem

A profile of whole brokers showed 7% of their CPU in the first touch of fresh pages, as the sorter's writes grew the page cache. And a cached
write reaches the device in one burst, at its flush, which the journal's flush must wait behind.

## What was built (b9e956c)

`Disk.openUncached` opens a file for direct I/O. The journal, its spares, the sorter, merges and both scrubs use it; readers of history and
recovery do not. So the sorter has one write of 256 KiB at the device at a time, and a scrub reads the device and not a copy in memory. A write
is widened to whole blocks of 4 KiB, so an uncached file may end in zeros. Where there is no direct I/O, the file is cached, and is written 16
KiB at a time, for the reason in [first-tuning.md](first-tuning.md).

## Numbers

The load of [batches-as-bytes.md](batches-as-bytes.md), and a firehose of 192 MB/s in batches of 64 kB. The disk was shared with other work,
which moved the tail of flushes far more than any choice here did: p99 ran from 2 to 700 ms for the same code.

| | Cached | Direct journal | All direct |
|---|---|---|---|
| Small batches: bytes written for each one stored | 4.20 | 3.51 | 3.54 |
| Small batches: p99 and p99.9 of a flush, ms | 5.5, 47 | 6.2, 29 | 3.9, 17 |
| Firehose: the journal's CPU, two runs | 27%, 26% | 21%, 20% | 25%, 23% |

**The gain in time is within the noise**, so the choice rests on the bytes, and on a page cache that no longer grows with the load.
Flushing sorted files every 512 KiB, not every 2 MiB, showed no clear gain either, and was not kept.

**Late readers pay.** The first read of anything older than the 48 MiB in memory goes to the device. The whole history of 100 small segments
took 153 and 225 ms, against 125 and 132 from the cache; and 1.6 s in two runs while others kept the disk busy.

## A wrong guess

Spares were at first still filled 16 KiB at a time. Each such write now waited for the device, and a firehose was overloaded in both
runs, most likely for that reason.

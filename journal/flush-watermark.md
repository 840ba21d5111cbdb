# The flush watermark

**Problem.** A journal that was truncated, or whose tail was zeroed, looked like one that a power cut had torn. Only a peer's mark could tell
them apart, and the peer that has the mark is the one with the record's other copy. With that peer away, the damaged broker and a lagging
one sealed an acknowledged record out. `simulate` harmed journals only while every peer was up, so it was found from outside.

## Options

"Group *n* was acknowledged and then lost" and "group *n* was torn" leave the same journal. To tell them apart, either something must be
written after the group's fsync, or the group must be written twice. [`FlushCosts.java`](flush-watermark/FlushCosts.java) times the system
calls of each option for a group of 8 KiB, outside the broker: three rounds of 1,500 groups after one to warm up, on ext4 on a virtual disk that other work
was sharing ([raw](flush-watermark/costs.csv)).

| For each group | Median, µs | CPU, µs | After the process dies | After a power cut |
|---|---|---|---|---|
| nothing | 83 to 101 | 40 to 53 | no cover | no cover |
| write the watermark to the page cache, and fsync it in the background | 87 to 92 | 33 to 40 | every acknowledgment | up to its last fsync |
| **write and fsync the watermark** | 170 to 195 | 66 to 73 | every acknowledgment | every acknowledgment |
| doublewrite to a second file, on a second thread | 184 to 210 | 126 to 146 | the same | the same |
| doublewrite to the head of the journal file, under one fsync | 128 to 154 | 53 to 66 | the same, but for a missing file | the same, but for a missing file |

The second was built first, and [lost acknowledged records](bugs/01-watermark-not-durable.md) when a power cut and damage came together. **The third is built now**, and adds about
as much again to every flush. A wrong guess: a parallel fsync was expected to hide its latency, and was slower than a serial one.

## What it cannot catch

A restored copy of both the journal and the watermark. That is left to the [peers' marks](rollback-detection.md).

## A test that was replaced

`OverloadTest.soDoDisksWhoseSorterKeepsUp` failed with the watermark. With the watermark's fsync switched off it still failed on four of six seeds: its sorter
did not keep up, and its one seed was lucky. It now has settings in which the sorter does, the same assertions, and two seeds.

A review ran the old settings on seeds 1 to 6. Just before the watermark (the parent of 9faa33f), seeds 2 and 6 were refused, and 6,571 to 7,086 records were stored. At f9085cd7, seeds 1, 2 and 4 were, and
6,410 to 7,184 were stored. So the test was wrong before the change. Those settings stay, in `soDoDisksWhoseSorterIsAtItsLimit`, with every assertion but the one that nothing is refused.

## How it is tested

`FlushWatermarkTest`, `LostJournalTailTest`, and the fault `LOST_JOURNAL_TAIL` of `simulate`. With the watermark ignored at the start, 10 of seeds 1 to 500
failed when this was written, and with it none. `simulate` also fails any run in which a sound disk is set aside, which is how a false accusation after a power cut would show.

# 1. A power cut and damage on one disk lost an acknowledged record, or moved a committed cursor back

**Showed:** All brokers lost power, and one bit of one disk's last journal write was wrong. An acknowledged record was gone, and nothing reported it. A journal that lost its end together with its `watermark` file did the same.

**Found by:** the reviewer of storage, and the reviewer of the admitted limits, for the first list.

**Cause:** The [flush watermark](../flush-watermark.md) was fsynced in the background, after the acknowledgment, and one that was missing or broken counted as 0. So the damaged group passed for a torn one, and its broker helped to seal the record out.

**Fix:** The journal's thread fsyncs the watermark before it acknowledges anything, votes and fences included. The watermark's own thread is gone. The file has two slots, written in turn, so that a torn write can be told from damage. A missing watermark beside a journal is damage.
So is one on a disk that its own map has on the roster. Without that, a disk in its first boot that had lost both files passed for an empty one under its old identity, and still helped to seal records out.
An fsync on a second thread, overlapping the next group, was tried too. On the simulator's slow disks it stored a third less than the serial one.

**Test:** `PowerCutAndDamageTest`, `JournalTailAndWatermarkTest` and `FlushWatermarkTest`. `simulate` now damages journals at a power cut, and while their broker is down.

**Cost:** Two fsyncs for each group. In three alternating runs on a quick disk ([raw](../results/watermark-fsync.csv)), `tidewater-slice` did 13,700 to 14,900 events for each core, against 14,900 to 15,000,
and `firehose` 73,600 to 78,800, against 74,000 to 76,500. The p99 was 16 to 24 ms against 42 to 94 on the slice, and 14 to 18 against 15 to 20 on the firehose. The host was far busier during the old build's runs, so they do not show the cost in latency.
Where a flush takes up to 60 ms, a simulated cluster stores 12,200 to 12,500 large records where it stored 18,600 to 19,300.
`OverloadTest`'s limits compare the sorter with a journal that pays one slow fsync, so they now leave the watermark's quick, and two new cases slow it too. Where the sorter cannot keep up, they store 3,100 to 4,000 records, against 4,900 to 5,600.
One wrong bit in the watermark of a stopped broker can cost its disk, as one in its journal does. The journal's format is now version 5, and older data is refused.

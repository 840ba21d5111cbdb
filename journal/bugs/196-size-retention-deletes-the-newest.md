# 196. Retention by size deleted some of the newest records of a topic with several ranges

**Showed:** on real brokers, with eight evenly loaded ranges, a retention of 4 MiB and no fault. A cursor 500 KB behind the end got `CURSOR_EXPIRED`, while older records of other keys stayed.

**Found by:** a tester of the operator's tools.

**Cause:** a segment went once so many bytes had been *sealed* after it. Other ranges' segments had been written beside it, and evenly loaded ranges seal together.

**Fix:** only segments that began after its seal count (`SealedSegmentIndex.bytesWrittenAfter`).

**Test:** `SizeRetentionTest`.

**Cost:** a topic keeps up to one more segment for each range.

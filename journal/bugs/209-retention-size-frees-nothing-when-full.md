# 209. On full disks, a shorter retention by size freed less than it could, and less than the documents said

**Showed:** on real brokers with eight topics of 15 MB and full disks. Each got a retention of 1 MiB, and nothing was freed, though the operator's guide named that as a remedy.

**Found by:** a tester of the operator's tools.

**Cause:** there are two. Retention counts only sealed bytes, and a writer rolled only at an append, which a full disk refuses. So the last sealed segment stayed, however much followed it.
And a topic within one segment has its newest bytes in that segment.

**Fix:** a writer rolls when new settings make its segment too large, so the segments before it go.

**Open:** the second cause, which is that of the eight topics. Only whole segments are deleted, and that segment holds the bytes that the retention promises to keep. Trimming a segment's start has not been built.
The guide and the status name the remedies that work there, which are a retention by age and a deletion.

**Test:** `SizeRetentionTest.aShorterRetentionCountsTheActiveSegmentThoughTheDisksTakeNoAppend`. `aShorterRetentionFreesPartOfATopicThatIsOneSegment` is expected to fail.

**Cost:** a change of settings may roll each range once.

# 209. On full disks, a shorter retention by size freed less than it could, and less than the documents said

**Showed:** on real brokers with eight topics of 15 MB and full disks. Each got a retention of 1 MiB, and nothing was freed, though the operator's guide named that as a remedy.

**Found by:** a tester of the operator's tools.

**Cause:** there are two. Retention counts only sealed bytes, and a writer rolled only at an append, which a full disk refuses. So the last sealed segment stayed, however much followed it.
And a topic within one segment has its newest bytes in that segment.

**Fix:** a writer rolls when new settings make its segment too large, so the segments before it go. It asked for that roll only once, for 5 s, so a vnode that was away for longer never made it. Now it asks until it is answered.

**Open:** the second cause, which is that of the eight topics. Only whole segments are deleted, and that segment holds the bytes that the retention promises to keep.
Three ways to trim a segment's start were traced through the code. None was built:

- Raising only the floor would pass the test, but hide records and free no byte.
- Rolling again cannot help, since the newest bytes are in the segment that has been sealed.
- Dropping the start of each copy would free space. But a copy's end alone says what it holds (the first invariant), and fills, repairs and a vnode's recovery all rely on that. It needs a new change in the journal and the catalog,
  a new replica task, and a floor at a batch that a replica finds by its bytes. A mistake in any of them deletes records that must be kept, which is worse than keeping too many.

The guide and the status name the remedies that work there, which are a retention by age and a deletion.

**Test:** `SizeRetentionTest.aShorterRetentionCountsTheActiveSegmentThoughTheDisksTakeNoAppend` and `theRollForAShorterRetentionIsAskedForAgainIfTheVnodeWasAway`. `aShorterRetentionFreesPartOfATopicThatIsOneSegment` is expected to fail.

**Cost:** a change of settings may roll each range once. While a vnode is away, each of its segments that is due for a roll keeps one request waiting.

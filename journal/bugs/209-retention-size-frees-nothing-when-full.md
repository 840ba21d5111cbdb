# 209. On full disks, a shorter retention by size freed less than it could, and less than the documents said

**Showed:** on real brokers with eight topics of 15 MB and full disks. Each got a retention of 1 MiB, and nothing was freed, though the operator's guide named that as a remedy.

**Found by:** a tester of the operator's tools.

**Cause:** there are two. Retention counts only sealed bytes, and a writer rolled only at an append, which a full disk refuses. So the last sealed segment stayed, however much followed it.
And a topic within one segment has its newest bytes in that segment.

**Fix:** a writer rolls when new settings make its segment too large, so the segments before it go. It asked for that roll only once, for 5 s, so a vnode that was away for longer never made it. Now it asks until it is answered.

For the second cause, a sealed segment's start can now rise. Raising only the floor would hide records and free no byte, and rolling again cannot help.

- The leader reads the segment backward to the first batch that must stay, so the promise rests on no estimate. One entry raises the segment's start and the floor.
- The replicas get the task that completes a copy, which already names its start. A copy that begins earlier is trimmed, by a new change in the journal. Blocks that end before a copy's start are dead.
- A vnode's recovery takes the highest start among the copies, and raises the floor to it.

A topic is trimmed only while it exceeds what the documents allow, so segments that were rolled for their retention are not read.

The first trim overlooked a quiet copy's extents, since no test had other segments' writes between its appends. A seek searched an extent that was all dropped, so a start from a time passed kept records, or failed.
And a copy that was emptied and filled again kept its old gaps, so a search of its files threw. A seek now passes over dropped extents, and an emptied copy forgets its gaps.

Two limits remain. Nothing orders the records of different ranges, so each range keeps the whole size. And if an operator gives up the entries of both the lower retention and the trim, readers of the dropped part wait until the retention is lowered again.

**Test:** `SizeRetentionTest`, `TrimmedSegmentTest`, `TrimTest`, `AgingTest`, and `RetentionAfterRecoveryTest.aTrimmedSegmentIsReadFromItsNewStartAndHidesNoGap`.

**Cost:** a change of settings may roll each range once. While a vnode is away, each of its segments that is due for a roll keeps one request waiting. A trim reads what stays of its segment, at the rate of repairs.

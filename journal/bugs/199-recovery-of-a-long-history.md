# 199. The recovery of a topic with a long history stalled the control loop

**Showed:** `SegmentChain` took 0.6 s of one turn for a topic of 200,000 segments, and 2.8 s if it had 1,024 ranges. A leader that is silent for so long is replaced, and the next one begins the [recovery](43-lost-vnode.md) again.
That it would never end was not shown on a cluster.

**Found by:** a reviewer, by reading; a developer measured it.

**Cause:** a topic's history was chained in one call, and walked six more times for its settings, ranges and highest position.

**Fix:** the chain advances by 1,000 segments a turn, and `TopicCopies` sums up the copies as they arrive. The longest turn for the same topics took under 40 ms.

**Test:** `SegmentChainTest.aLongHistoryIsChainedAFewSegmentsAtATime`.

**Cost:** 4 ms of waiting for 1,000 segments. The leader still holds one topic's copies in its heap, about 1.2 KB for each segment.

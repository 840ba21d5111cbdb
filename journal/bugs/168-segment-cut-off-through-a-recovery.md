# 168. Replicas that were cut off through a vnode's recovery acknowledged records that were lost

**Showed:** all three replicas of a segment were cut off, with two of its vnode's. The vnode was recovered, and the network healed. Until the new map reached its disk, the writer acknowledged records in the old segment, which no reader could find.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** the [recovery](43-lost-vnode.md) shuts out only the vnode's own lost replicas. A writer in a minority gave up its segments only if it missed a follower. It could prove a majority again before it had the map.

**Fix:** a broker whose proof of a majority has been expired for 5 s abandons every segment before it takes another request for one. Like [148](148-frozen-through-a-revival.md), this goes by the broker's own clock.

**Test:** `ReturningWriterTest`. Its first case is the reproduction, which later fixes prevent too. Its second fails without this one.

**Cost:** a broker that has been in a minority for 10 s rolls its segments.

# 50. Segments with no copy left kept those with one from being rebuilt

**Showed:** three minutes after a whole copyset was lost, 366 segments still had one or two copies.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** `SegmentRereplicator` took the segments with the fewest copies first. Their tasks could never finish, and filled every broker's share.

**Fix:** a segment with no complete copy on a broker that is up gets no new replica, and its tasks count as nobody's backlog. The scan leaves such segments out, so it reaches those with more copies.
It also begins before the copies of a full disk are queued, which could crowd it out.

**Test:** `RepairBehindLostSegmentsTest`.

**Cost:** while segments lack copies, the leader walks its pending tasks once a round.

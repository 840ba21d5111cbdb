# 44. A sealed segment with no whole copy blocked its keys for good

**Showed:** polls failed with `UNAVAILABLE` at that segment, the status listed nothing, and `topic revive` was refused.

**Found by:** the reviewer of segments and topics, and the reviewer of the admitted limits, for the first list.

**Cause:** The status and the revival knew only active segments.

**Fix:** `LostSegments` lists such a segment as offline, once each replica that serves has said that its copy is short. A revival shortens it to the longest of those, and records the gap. A look-up that reaches a gap is refused with `CURSOR_EXPIRED`, and `skipExpired` passes only the gaps that the reader has reached. What a lost broker brings back later is an orphaned tail.

A fetch with `skipExpired` at first skipped only before it polled. If no record of its keys lay between its cursor and the gap, it failed there every time, with no new cursor. It now skips again and goes on, and so does a gateway's read.

**Test:** `LostSealedSegmentTest`, `FetchLimitsTest` and `UnreadableSealedSegmentTest`.

**Cost:** a request (`SkipMissing`), a Raft command and a snapshot item. A gap stays in the metadata until retention passes it, and each look-up in its topic scans the gaps.

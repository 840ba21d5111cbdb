# 323. A recovery with no survivor puts a republished tail back into its topic

**Showed:** on real brokers. A recovery made a gap of a segment. Its holders returned, and the operator republished their tails. The vnode then lost all its replicas again, and after that recovery the topic had those records twice.

**Found by:** a tester of recoveries.

**Cause:** a successor's descriptor names the segment with its end from before the gap, and that word overrode the [audit's mark](273-two-histories-and-no-survivor.md). And a holder that returned without a restart was not audited, so its tail was listed with no mark.

**Fix:** records that are marked on every copy stay a gap and a tail (`SegmentCopies.unmarkedEnd`). The holder of such a tail is asked to audit it before it is listed (`OrphanAudit`).

A mark must not hide records that a later recovery has put back. So it binds only its own copy, and a recovery has each marked copy within a seal completed again, which removes the mark. A holder that was away loses it at its next audit (`DescriptorCorrection`).
What is left is [328](328-unmarked-copy-of-a-republished-tail.md).

**Test:** `TailsAtASecondRecoveryTest`, and two cases of marks in `SegmentChainTest`.

**Cost:** one more round trip before a revival's or a recovery's tail is listed. An audit's answer has the end of each segment from before a recovery. No format changed.

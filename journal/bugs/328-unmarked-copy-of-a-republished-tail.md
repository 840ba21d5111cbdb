# 328. A recovery puts a republished tail back, from a copy that no audit has marked

**Showed:** in a test of `SegmentChain`. A gap's records are republished from one holder's tail. The vnode then loses all its replicas, and another holder of those records returns only now. The recovery fills the gap, so the topic has them twice.
By reading, so does a recovery whose survivor is so far behind that it has the segment and not its gap.

**Found by:** a developer, while fixing [323](323-recovery-puts-a-republished-tail-back.md).

**Cause:** only an audit marks a copy, and that needs the vnode's leader.

**Fix:** a disk saves the epoch of its last whole audit (`LastAudit`). If the map shows that it has been lost since, a recovery takes its copies only for the segments that the survivor has. Its next audit lists the rest as tails.
The survivor may itself have missed a revival, if neither lost replica held the segment. Such a segment reaches only as far as an audited copy does.

To let one copy's mark bind the others was not enough: the marked copy is gone once its tail is discarded. To take no unaudited copy at all would turn a whole topic into tails, whenever the survivor itself had been lost for a while.

**Test:** `TailsAtASecondRecoveryTest.aHolderThatReturnsTooLateForAnAuditPutsNothingBack`, `ReturnedHolderTest`, and two cases in `SegmentChainTest`.

**Cost:** records that only such a disk holds are listed as tails, where a recovery used to put them in place.

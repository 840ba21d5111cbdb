# 328. A recovery puts a republished tail back, from a copy that no audit has marked

**Showed:** in a test of `SegmentChain`. A gap's records are republished from one holder's tail. The vnode then loses all its replicas, and another holder of those records returns only now. The recovery fills the gap, so the topic has them twice.
By reading, so does a recovery whose survivor is so far behind that it has the segment and not its gap.

**Found by:** a developer, while fixing [323](323-recovery-puts-a-republished-tail-back.md).

**Cause:** only an audit marks a copy, and that needs the vnode's leader.

**Open:** one copy's mark could bind all the others. That was not built, since the same copies arise when an earlier recovery has put the records back while the marked holder was away. It would then hide records that the topic had.
To tell the two apart, every copy would need the term of its latest seal. Discarding the tail does not reach a holder that is away.

**Test:** `SegmentChainTest.aTailStaysOneThoughAnotherHolderReturnsTooLateForAnAudit`, which is expected to fail.

**Cost:** none.

# 246. A vnode's second recovery could go on below live cursors

**Showed:** on real brokers, after two recoveries, the second from none of the three replicas. Readers of 5 of 17 topics that had been idle between them were refused with `INVALID_CURSOR` for ever, and never got the next record.

**Found by:** a tester of the operator's tools.

**Cause:** the first recovery's empty segments had left no copy. So both began from the same position, allowed for [the same unseen gaps](167-recovery-below-live-cursors.md), and ended in a random order.

**Fix:** a segment's number shows how many recoveries came before it. For each recovery since the newest known segment, the next allows for that one's gaps too, and for as many failovers after it.

**Test:** `RecoveredPositionsTest.norDoesOneFromAfterARecoveryThatLeftNoTrace`.

**Cost:** such a topic has used more of its gaps, so the odds of bug 110 are about three times those after one recovery.

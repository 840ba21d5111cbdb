# 21. One lost disk left false orphaned tails that needed an operator

**Showed:** `cluster status --wait` failed for good, over records that were in the topic already.

**Found by:** the tester who ran the outside check, for the first list.

**Cause:** The audit had to ask both other replicas, and a lost disk proves nothing.

**Fix:** A replica's answer to a fence names its last boots, and the seal records them. The audit needs only those and the holder's watermarks.

The first form of this fix dropped a true tail if the restored disk had restarted so often before the seal that the boot of the rollback was no longer named. A seal now records one boot more than a connection announces,
so a holder that was away for all of them lacks the first. The witness is then asked, and the tail is listed if it cannot be.

**Test:** `OrphanedTailTest.andThoughTheRestoredDiskRestartsOftenBeforeTheSeal`, and `OrphanedTailTest.norIfAPeerIsLostBeforeTheAudit`, with `theyAreReportedThoughTheRolledBackDiskIsWipedBeforeItIsCaught` for the other side.

**Cost:** that of [20](20-dismissed-tail-returns.md). For a tail with a lost witness, the audit asks every broker once.

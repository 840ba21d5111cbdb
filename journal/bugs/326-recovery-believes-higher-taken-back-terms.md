# 326. A recovery believes a history that was taken back, if that has the higher terms

**Showed:** on real brokers. A [late rollback](109-rollback-without-a-witness.md) of a whole machine took back a history that had [skipped more terms](217-diverged-replicas.md) than the live one. Its witness returned only for a recovery, from an up-to-date survivor.
Topics whose deletion had been taken back were deleted with every copy, and one lost its records to an expiry. Others were displaced by namesakes, or had live records turned into orphaned tails.

**Found by:** a tester of the fixes of 277, 303 and 304.

**Cause:** a recovery takes the later term for the live history. It deleted or forgot copies on that ground alone.

**Fix, in part:** a broker's word of a deletion destroys no record. Only the survivor's own does. Otherwise the topic is removed, and what is left of it is listed as orphaned tails (`ArcRebuild.mayBeDropped`). So is what is left of a segment that a broker says has expired.

**Fix:** under the restart rule a restored disk takes nothing back. Where an operator gives a history up, the terms jump, so the live one has the higher.

**Test:** `WitnessReturnsForARecoveryTest.aDeletionThatTheRestoredDiskForgotRemovesNoLaterTopic`, `SecondRecoveryTest` and `DeletionOfAnotherHistoryTest`.

**Cost:** after an ordinary recovery, copies that a broker had yet to delete may be listed, for the operator to discard. So may [those of a lost broker that returns](337-deleted-topic-returns-at-a-second-recovery.md). One tester's recovery listed 40 such tails.

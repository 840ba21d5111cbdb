# 471. A witness's rollback after a seal listed a false orphaned tail

**Showed:** seed 9101949. A failed writer's unacknowledged record was listed as orphaned. Nothing was lost.

**Found by:** the simulator.

**Cause:** between the seal and the audit, a witness restarted, and a restore took that boot back. The audit tells the boots before a seal from those after it by the order in which the holder heard them. But the holder gave the watermarks of settled rollbacks first, so the lost boot seemed to precede the seal.

**Fix:** a settled watermark keeps its place in that order (`PeerWatermarks`). The audit gets the same watermarks, and its rule is unchanged.

**Test:** `OrphanedTailTest.norIfARestoreTakesBackABootOfThatPeerWhichCameAfterTheSeal`.

**Cost:** one number in memory for each watermark.

# 98. After a rollback that was caught late, readers skipped later records and ids were used twice

**Showed:** a follower was restored from before two acknowledged records while their writer was down. The next records took their positions, and a reader that had read the two skipped them.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the seal was short, and its successor began at its end. A start also waited only 250 ms for peers beyond a majority.

**Fix:** the successor starts beyond a gap, as in [4](04-restore-skips-new-records.md), and a start waits up to 2 s for every peer that gossip holds to be alive. The short seal itself [is still open](109-rollback-without-a-witness.md).

**Test:** `LateRollbackTest`, and `RolledBackDiskTest.andLongerForOneThatGossipHoldsToBeAlive`.

**Cost:** as for 4. A start takes up to 2 s longer while a peer is frozen.

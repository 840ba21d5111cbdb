# 63. The removal of a broker that was called `drained` never ended

**Showed:** seed 775660, at 204c6c0b.

**Found by:** the simulator, before the list was made.

**Cause:** It is bug 20 with no disk lost. The broker's tail was cleared, and a peer was removed. The broker was then made a replica again, and its tail was recorded anew, with a peer that could no longer be asked.

**Fix:** That of [20](20-dismissed-tail-returns.md).

**Test:** `ClearedTailTest.norDoesItKeepItsHolderFromBeingRemovedAfterAPeer`.

**Cost:** none.

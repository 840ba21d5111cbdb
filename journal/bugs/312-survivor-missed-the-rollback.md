# 312. A recovery from a witness that never heard of its rollback keeps the history that was taken back

**Showed:** in a test of `SegmentChain`. It needs a [late rollback](109-rollback-without-a-witness.md), and then the loss of the vnode's other two replicas before the witness returns.
The recovery keeps the witness's segments. Those that were acknowledged since the rollback become orphaned tails if their numbers are lower. If they are higher they follow the witness's, and by reading a reader skips them if their positions are lower.

**Found by:** a developer, while fixing 273.

**Cause:** a recovery takes a seal for committed if the survivor has a later one.

**Fix:** under the restart rule the other two replicas wait for the witness, so no second history begins. If an operator gives the witness up instead, it hosts no Raft group again, and cannot be a survivor.

A rule by which a later term displaces the survivor's own segments was built earlier, and left out: terms did not order the two histories.

**Test:** `WitnessReturnsForARecoveryTest.aSurvivorThatNeverHeardOfTheRollbackHasTheOnlyHistory`.

**Cost:** none.

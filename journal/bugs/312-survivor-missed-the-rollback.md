# 312. A recovery from a witness that never heard of its rollback keeps the history that was taken back

**Showed:** in a test of `SegmentChain`. It needs a [late rollback](109-rollback-without-a-witness.md), and then the loss of the vnode's other two replicas before the witness returns.
The recovery keeps the witness's segments. Those that were acknowledged since the rollback become orphaned tails if their numbers are lower. If they are higher they follow the witness's, and by reading a reader skips them if their positions are lower.

**Found by:** a developer, while fixing 273.

**Cause:** a recovery takes a seal for committed if the survivor has a later one.

**Fix, in part:** the segments that are left out are listed at once. Before, that waited for their brokers' next start.

**Open:** a rule was built by which a segment of a later term displaces the survivor's own, and it passed the test. It was left out, since the same copies arise when the survivor is right and the lost history has [the higher terms](217-diverged-replicas.md).
It would then turn all that the live topic had taken since the rollback, perhaps for months, into tails. Only the records' timestamps tell the two cases apart; a rule by those was not tried.

**Test:** `SegmentChainTest.soAreThoseOfASurvivorThatNeverHeardOfTheRollback`, which is expected to fail, and `whatSuchASurvivorLeavesOutIsATail`.

**Cost:** none.

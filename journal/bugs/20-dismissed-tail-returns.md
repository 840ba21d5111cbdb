# 20. A tail that was cleared or discarded was listed again

**Showed:** a drained broker could not be removed, and an operator who followed the documents published records twice. Seeds 5007 and 16919.

**Found by:** the reviewers of segments and of the admitted limits, and the tester who ran the outside check, for the first list.

**Cause:** A tail was recorded whenever a completed copy turned out too long. A verdict neither cut the copy nor was remembered.

**Fix:** Only a seal records a possible tail, for each copy that it did not hear from, and only a verdict removes it. Every path that deletes a copy asks `PossibleTails`. Any other copy is discarded like the rest, however long it is. See [the design](../orphaned-tails.md).

**Test:** `DismissedTailTest` and `ClearedTailTest`. `keel-lab simulate` now fails a run that ends with a listed tail, and its operator discards none. The first reproduction, `DrainSeedsTest`, ran those two seeds. It is not kept, since any change gives a seed another run; `ClearedTailTest` scripts their cause.

**Cost:** the formats of `Fence`'s reply, `FinishSeal`, the replica tasks, sealed segments and snapshots changed. A failover records about 200 bytes for each segment until its writer is back.

# 198. A vnode's recovery took a whole sealed segment for an orphaned tail

**Showed:** after a vnode's three replicas were lost, 22 of 24 segments with one copy left, and whose successor had none, could not be read. They were listed as orphaned records.

**Found by:** a tester of the brokers.

**Cause:** only a successor's descriptor said where a segment had ended. Without it the [recovery](43-lost-vnode.md) trusted only what two copies had, since the rest may be a failed writer's tail.

**Fix:** a lone copy has no tail if the lost segment began below its limit, since [a seal that may leave one jumps](169-tail-takes-lost-ids.md). For the other cases, a replica notes the sealed end in its descriptor when it completes its copy.

A lone copy that was never completed, before a jump and a lost successor, is still orphaned. Its disk is the same whether its last records were acknowledged, or were sent again to a later segment. To keep them could store a record twice.

**Test:** `RecoveryLossesTest.aLoneCopyWhoseSuccessorHasNoneIsRead`, and `SegmentChainTest.aLoneCopy*`.

**Cost:** each replica writes a segment's descriptor once more, under the flush that completes its copy. Format: a field of `SegmentDescriptor`.

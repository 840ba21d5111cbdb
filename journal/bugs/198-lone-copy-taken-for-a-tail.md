# 198. A vnode's recovery took a whole sealed segment for an orphaned tail

**Showed:** after a vnode's three replicas were lost, 22 of 24 segments with one copy left, and whose successor had none, could not be read. They were listed as orphaned records.

**Found by:** a tester of the brokers.

**Cause:** only a successor's descriptor said where a segment had ended. Without it the [recovery](43-lost-vnode.md) trusted only what two copies had, since the rest may be a failed writer's tail.

**Fix:** a lone copy has no tail if the lost segment began below its limit, since [a seal that may leave one jumps](169-tail-takes-lost-ids.md). For the other cases, a replica notes the sealed end in its descriptor when it completes its copy.

A replica that was down never completes its copy, and its disk is the same whether its last records were acknowledged or were sent again. So the descriptors of all later segments name a segment, with its end, for as long as any replica has yet to complete it. Either the lone copy knows the end, or the next segment that survives does.

A descriptor names the oldest 64 such segments. A key has about one for each broker that is down, since such a broker gets no new segment. A recovery's own segments name only the last.

**Test:** `RecoveryLossesTest.aLoneCopy*`, and `SegmentChainTest.aLoneCopy*`.

**Cost:** each replica writes a segment's descriptor once more, under the flush that completes its copy. While a broker is down, some descriptors have one more predecessor. Format: a field of `SegmentDescriptor`.

# 175. A vnode's recovery lists a tail that the audit had dismissed

**Showed:** in the check of the clients (seed 310813) the status was clean, two brokers were lost, and after `cluster recover` it listed 29 records on a broker that had not failed. `cluster status --wait` then fails until an operator acts.
On the simulator the listed record is one that its producer had sent again, and that is in the topic. It is a sibling of [20](20-dismissed-tail-returns.md), and breaks X18.

**Found by:** the tester who ran the outside checks.

**Cause:** a verdict removes a tail's entry, and leaves the copy as long as it was. For the last sealed segment of each range, `SegmentChain.seal` records a tail with no witnesses for every copy that reaches beyond the end,
even where the survivor has that very seal, and so has either the entry or its verdict. The audit lists every such tail. By the code, the same happens to one that an operator has republished and discarded.

**Fix:** a seal that the recovery keeps as the survivor has it gets no new tails. If the survivor lacks the seal, it lacks the verdict too, and a longer copy is listed to be safe.

**Test:** `ClearedTailAfterRecoveryTest`. Its control has a later sealed segment.

**Cost:** none.

# 42. A dropped promotion and one lost disk left a vnode without a leader for good

**Showed:** two of three voters and the learner were up, and none could win an election.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** one voter held a promotion that the next leader had dropped, so it needed the learner's vote. That leader had sent an entry to the learner alone, and lost its disk.
The learner had the latest log, so it refused, and it could not stand.

**Fix:** a learner is sent only committed entries (MicroRaft's patch 24). [The argument](../joint-configurations.md#why-one-loss-cannot-end-it).

**Test:** `DroppedPromotionTest`. `RaftFuzzTest` no longer excuses this deadlock.

**Cost:** a learner is one commit behind.

# 271. A vnode's recovery brings back a retention that a late rollback had taken back

**Showed:** on real brokers. A [late rollback](109-rollback-without-a-witness.md) took back a shorter retention. Later the vnode was recovered from the witness, that retention came into force, and it deleted half of the records.

**Found by:** a tester of the fix of 229.

**Cause:** the witness's descriptors kept the first history's settings, whose version was the higher. A recovery took them for a change that the survivor had missed.

**Fix:** a descriptor has the term in which its topic last changed its settings or opened a segment, and a vnode remembers the term of its last command. The survivor has all that was committed in earlier terms, so it ignores the settings of such descriptors (`SurvivorHistory`).

A recovery whose survivor lacks the topic, or that has no survivor, is [273](273-two-histories-and-no-survivor.md).

**Test:** `SecondRecoveryTest.aRetentionThatWasGivenUpStaysSo`.

**Cost:** Format: a term in a descriptor and in a vnode's snapshot. Protocol: one in `StoreSettings`.

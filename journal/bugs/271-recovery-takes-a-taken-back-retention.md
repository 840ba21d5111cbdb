# 271. A vnode's recovery brings back a retention that a late rollback had taken back

**Showed:** on real brokers. A [late rollback](109-rollback-without-a-witness.md) took back a shorter retention. Later the vnode was recovered from the witness, that retention came into force, and it deleted half of the records.

**Found by:** a tester of the fix of 229.

**Cause:** the witness's descriptors kept the first history's settings, whose version was the higher. A recovery took them for a change that the survivor had missed.

**Fix:** a descriptor has the term of the leader that wrote it, and a vnode remembers the term of its last command. The survivor has all that was committed in earlier terms, so it ignores the settings of such descriptors (`SurvivorHistory`).

**Left:** by reading, a recovery whose survivor lacks the topic, or that has no survivor, cannot tell the histories apart.

**Test:** `RecoveryAfterALateRollbackTest.aRetentionThatWasTakenBackStaysSo`.

**Cost:** Format: a term in a descriptor and in a vnode's snapshot. Protocol: one in `StoreSettings`.

# 277. A vnode's recovery replaces a live topic with a namesake that a late rollback had taken back

**Showed:** on real brokers. A [late rollback](109-rollback-without-a-witness.md) took back the creation of ten topics, which were made again. The witness returned only once their vnode had lost its majority. The recovery, from an up-to-date survivor, deleted five of them with their acknowledged records, and put the taken-back ones in their place.

**Found by:** a tester of the fixes of 109 and 248.

**Cause:** of two topics of one name, a recovery kept the one with the higher layout version, unless its copies were already listed as orphaned tails. A vnode with no majority lists none.

**Fix:** the survivor has [all that was committed before the term of its last command](271-recovery-takes-a-taken-back-retention.md). So a topic that it lacks, with a segment that was opened before that term, displaces no other. The recovery lists its copies as orphaned tails (`ArcRebuild`).

By reading, the version still decides where terms cannot: with no survivor, or one that has no command of the second history ([273](273-two-histories-and-no-survivor.md)), and if the first history has [the higher terms](217-diverged-replicas.md). A taken-back topic with no namesake is still rebuilt.

**Test:** `TakenBackCopiesTest.aNamesakeThatIsNotYetListedDisplacesNoTopicInARecovery`.

**Cost:** a stray copy of a deleted topic may be listed too, if a later topic has its name.

# 277. A vnode's recovery replaces a live topic with a namesake that a late rollback had taken back

**Showed:** on real brokers. A [late rollback](109-rollback-without-a-witness.md) took back the creation of ten topics, which were made again. The witness returned only once their vnode had lost its majority. The recovery, from an up-to-date survivor, deleted five of them with their acknowledged records, and put the taken-back ones in their place.

**Found by:** a tester of the fixes of 109 and 248.

**Cause:** of two topics of one name, a recovery kept the one with the higher layout version, unless its copies were already listed as orphaned tails. A vnode with no majority lists none.

**Fix:** the survivor has [all that was committed before the term of its last command](271-recovery-takes-a-taken-back-retention.md). So a topic that it lacks, with a segment that was opened before that term, displaces no other. The recovery lists its copies as orphaned tails (`ArcRebuild`).

Where the survivor cannot tell, or there is none, the namesake with the later term prevails, as in Raft, and then the one with the higher version. Every other is listed as orphaned tails. Only one that was certainly deleted loses its copies, so a wrong choice loses no record.

**Test:** `SecondRecoveryTest.aTopicThatWasGivenUpDisplacesNoNamesake`.

**Cost:** a stray copy of a deleted topic may be listed too, if a later topic has its name. Format: one more step of a recovery.

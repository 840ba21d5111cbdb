# 272. A vnode's recovery drops the newest records for a segment that a late rollback had taken back

**Showed:** on real brokers, in 2 of 6 recoveries from the witness of a [late rollback](109-rollback-without-a-witness.md). A topic's last acknowledged records were missing, and records that had been taken back came in their place.

**Found by:** a tester of the fix of 229.

**Cause:** leaders skip a random count of segment numbers, so a segment of the first history could have the highest. The recovery took it for the latest, and ended the live one at its start.

**Fix:** a recovery ignores a segment that the survivor never opened, if it was described [in an earlier term than the survivor's last command](271-recovery-takes-a-taken-back-retention.md). It stays an orphaned tail.

With no survivor, or once an earlier attempt has reopened the topic, [the copies and their marks decide](273-two-histories-and-no-survivor.md).

**Test:** `SecondRecoveryTest.segmentsThatWereGivenUpStayOrphanedTails`.

**Cost:** that of 271.

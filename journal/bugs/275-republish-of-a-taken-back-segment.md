# 275. `orphans republish` refuses a tail whose segment began after a restart that was taken back

**Showed:** on real brokers, for every topic, after a [late rollback](109-rollback-without-a-witness.md) to a snapshot of a stopped broker. The command said that its cursor was from records that a restore had taken back, and stored nothing.

**Found by:** a tester of the fixes of 109 and 248.

**Cause:** the search for resent records began at the tail's first position. After a restart that lies [a random way ahead](98-late-rollback-reuses-positions.md), where the live history has never been.

**Fix:** when that position is refused, the search begins at the topic's oldest record (`ResentRecordSearch`). It passes over each producer's records from before the tail, which may have equal contents, and counts its span from the first record that is later than the tail.

**Test:** `ResendsAfterARecoveryTest`.

**Cost:** for such a tail, the brokers read all the retained records of its ranges.

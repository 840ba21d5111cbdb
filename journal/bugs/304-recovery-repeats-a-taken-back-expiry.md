# 304. A vnode's recovery drops live records, by an expiry that a late rollback had taken back

**Showed:** on the simulator. A [late rollback](109-rollback-without-a-witness.md) took back a short retention that had deleted some segments. The witness returned only once the vnode had lost its majority. After the recovery a record that had been acknowledged since the rollback was missing.

**Found by:** a developer, while fixing 273.

**Cause:** a recovery took any one broker's word that all segments below a number had expired. As in [229](229-retention-taken-back.md), the live history's numbers can lie below it.

**Fix:** if a topic's copies show two histories, a recovery keeps each segment that still has records (`TopicCopies.wasDeleted`). Retention deletes it again if it is due.

**Left, as part of 109:** by reading, the word is still taken if no serving broker has a copy of a segment that only the first history opened.

**Test:** `WitnessReturnsForARecoveryTest.anExpiryThatWasTakenBackDeletesNoLaterRecord`.

**Cost:** such a recovery may bring back expired records that a broker had yet to delete.

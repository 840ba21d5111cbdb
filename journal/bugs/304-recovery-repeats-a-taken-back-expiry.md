# 304. A vnode's recovery drops live records, by an expiry that a late rollback had taken back

**Showed:** on the simulator. A [late rollback](109-rollback-without-a-witness.md) took back a short retention that had deleted some segments. The witness returned only once the vnode had lost its majority. After the recovery a record that had been acknowledged since the rollback was missing.

**Found by:** a developer, while fixing 273.

**Cause:** a recovery took any one broker's word that all segments below a number had expired. As in [229](229-retention-taken-back.md), the live history's numbers can lie below it.

**Fix:** under the restart rule a restored disk takes nothing back. An operator still can, by a recovery or `give-up`, but the numbers then jump, so the expiry covers no later segment.
It may cover earlier ones that the operator's recovery brought back. So after any sign of such a loss, a segment that still has records is kept (`TopicCopies.wasDeleted`). Retention deletes it again if it is due.

**Test:** `WitnessReturnsForARecoveryTest.anExpiryThatTheRestoredDiskForgotDeletesNoLaterRecord`, and `SecondRecoveryTest.anExpiryThatWasGivenUpDeletesNothing`.

**Cost:** such a recovery may bring back expired records that a broker had yet to delete.

# 304. A vnode's recovery drops live records, by an expiry that a late rollback had taken back

**Showed:** on the simulator. A [late rollback](109-rollback-without-a-witness.md) took back a short retention that had deleted some segments. The witness returned only once the vnode had lost its majority. After the recovery a record that had been acknowledged since the rollback was missing.

**Found by:** a developer, while fixing 273.

**Cause:** a recovery took any one broker's word that all segments below a number had expired. As in [229](229-retention-taken-back.md), the live history's numbers can lie below it.

**Fix:** if a topic's copies show two histories, a recovery keeps each segment that still has records (`TopicCopies.wasDeleted`). Retention deletes it again if it is due.

It does so too if no copy has a number as high as that limit, as when the brokers with the first history's last segment never return.

**Open, as part of 109:** the word is still taken if those brokers are gone, and the live history's numbers have since passed the limit. Its segments below the limit are then dropped. The copies look just like those of one history in which a broker missed an expiry.
To keep every segment that has records passes the test, but would bring back expired records in any recovery that meets such a broker. A fix needs the expiry's term in each broker's catalog, which was not built.

**Test:** `WitnessReturnsForARecoveryTest.anExpiryThatWasTakenBackDeletesNoLaterRecord` and `norIfNoCopyShowsThatHistory`. `norIfTheLiveNumbersHaveSincePassedThoseOfTheExpiry` is expected to fail.

**Cost:** such a recovery may bring back expired records that a broker had yet to delete.

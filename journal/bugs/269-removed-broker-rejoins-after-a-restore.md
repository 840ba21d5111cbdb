# 269. After a restore that had first missed a broker, a removed broker joined again by itself

**Showed:** on real brokers, `keel cluster remove` drained a broker, which then served again. No record was lost.

**Found by:** a tester of the fixes of 194 and 230.

**Cause:** a removed broker stays out if it started before its removal, and dates its start by its peers' epochs. It took the missed broker's, which [had skipped](230-map-taken-back.md) far ahead.

**Fix:** it takes no epoch from a peer that finds it behind.

**Test:** `RestoreAfterReplacementsTest.aMissedBrokerDoesNotMakeALaterRemovalLookOld`.

**Cost:** none.

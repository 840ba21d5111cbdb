# 281. A removed broker still joined again, if the missed broker had found its disk sound

**Showed:** as [269](269-removed-broker-rejoins-after-a-restore.md), on five real brokers, for a broker that had not run since the backup. No record was lost.

**Found by:** a tester of the fix of 269.

**Cause:** that fix ignored only the epochs of peers that found the disk behind.

**Fix:** a broker forgets a peer's epoch if no map has borne it out within 10 s of passing its check.

**Test:** `RestoreAfterReplacementsTest.norIfItFindsThatBrokersDiskSound`.

**Cost:** a removed broker that is started again, and gets no map for those 10 s, must be started once more.

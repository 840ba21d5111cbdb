# 297. Under a quota, `keel consume` failed on a healthy cluster

**Showed:** it printed 160 records of a backlog, and then said that the broker did not answer.

**Found by:** a tester of the clients.

**Cause:** a broker was silent until the token's debt was paid, so a client could not tell that from an outage.

**Fix:** the broker says so once a second. A poll that fails meanwhile names the quota, and `keel consume` polls again.

**Test:** `AccessRightsTest.norIsAQuota` and `OverQuotaIT.keelConsumeWaits`.

**Cost:** protocol: `OverQuota`.

# 158. The search for resent records read without a bound, and outside its token's quota

**Showed:** a token with `consume` had 200 `FindResent` requests in progress, each a read of up to 512 KiB from a replica's disk. With a quota of 10 KB a second it got 50 KB at each call.

**Found by:** a reviewer of the fixes of security.

**Cause:** [the request](114-resent-records-in-a-tail.md) weighed as much as any other, and only streams were charged to the quota. `ReadOrphans` had the same faults.

**Fix:** each topic has four such reads in progress at most (`FanOut`), and their answers count against the quota.

**Test:** `SearchForResentTest`.

**Cost:** a token's quota slows its export of an orphaned tail.

# 314. The fix of 296 let a frozen member under a quota keep its keys for up to 60 s

**Showed:** a Python member was frozen while its request waited for the quota. Its keys moved after 24 to 60 s, and not 12.

**Found by:** a tester of the fix of [296](296-quota-expels-a-grpc-member.md).

**Cause:** the gateway sent its heartbeats for as long as the token was in debt.

**Fix:** only for the request's own wait, as for any fetch. Then it checks the fencing token, and answers with no records and the same cursor. That answer is not charged.

**Test:** `OverQuotaIT.butIsAnsweredOnceItHasWaitedAsLongAsItAsked`.

**Cost:** none.

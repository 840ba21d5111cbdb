# 332. The fix of 314 starved a gRPC member with a short wait, under a shared quota

**Showed:** beside a busy consumer with the same token, a member that did not wait got no record in 130 polls, and never released its keys.

**Found by:** a tester of the fix of [314](314-frozen-member-keeps-keys-under-quota.md).

**Cause:** its requests were now answered at once, so none was there at the instant when the debt was paid, and the other ran up a new one.

**Fix:** a call keeps its turn from one request to the next. It proceeds once the debt that it first met is paid.

**Test:** `OverQuotaIT.aMemberThatDoesNotWaitHasItsTurnBesideABusyReader`.

**Cost:** none.

# 333. The fix of 314 gave a member's first throttled delivery no cursor

**Showed:** a caller of the gRPC stubs that committed it got `INVALID_ARGUMENT`.

**Found by:** a tester of the fix of [314](314-frozen-member-keeps-keys-under-quota.md).

**Cause:** the answer repeated the request's cursor, and a first request has none.

**Fix:** it then has a cursor that covers nothing.

**Test:** `OverQuotaIT.theCursorOfSuchAnAnswerCanBeCommittedAndSkipsNothing`.

**Cost:** none.

# 203. A handler's exception whose message threw stopped the whole Java client

**Showed:** the record was never retried, and every producer and member of that client failed with `CLOSED`.

**Found by:** a tester of the clients.

**Cause:** the exception was logged on the client's loop, where a throw counts as a bug of Keel's.

**Fix:** `KeyedDispatcher` uses its class's name if it cannot be printed. See also [216](216-more-unprintable-exceptions.md).

**Test:** `SubscriptionTest.anExceptionThatCannotBePrintedIsAFailureLikeAnyOther`.

**Cost:** none.

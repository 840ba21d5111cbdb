# 203. A handler's exception whose message threw stopped the whole Java client

**Showed:** the record was never retried, and every producer and member of that client failed with `CLOSED`.

**Found by:** a tester of the clients.

**Cause:** the exception was logged on the client's loop, where a throw counts as a bug of Keel's.

**Fix:** `KeyedDispatcher` first tries to print it, and otherwise uses its class's name.

**Test:** `SubscriptionTest.anExceptionThatCannotBePrintedIsAFailureLikeAnyOther`.

**Cost:** none.

# 216. Two more kinds of unprintable exception stopped the Java client

**Showed:** one whose `getMessage` threw an `Error`, and one with a `toString` of its own.

**Found by:** a tester of the fix of 203.

**Cause:** [that fix](203-unprintable-exception.md) tried to print the exception, which is not what a logger does, and caught too little.

**Fix:** the log call and the dead letter are guarded themselves.

**Test:** `SubscriptionTest.anExceptionThatCannotBePrintedIsAFailureLikeAnyOther`. The second kind needs a real logger, and was shown only on a real client.

**Cost:** none.

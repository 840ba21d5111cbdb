# 294. In an outage, a Java client with a subscription took 97 s to close

**Showed:** with two of three brokers killed or frozen, `close()` returned after 97 s. It promises 9.

**Found by:** a tester of the clients.

**Cause:** the 9 s began only once the subscriptions had ended, and each rode out two commits and a leave.

**Fix:** they begin at the call.

**Test:** `SubscriptionTest.inAnOutageAClientStillClosesWithinNineSeconds`.

**Cost:** a subscription may use 5 of those seconds to finish its records, which leaves 4 for its last commit. `Subscriber.close()` alone still rides out the outage.

# 295. A checked exception from a `follow` handler stopped the whole Java client

**Showed:** the handler threw an `IOException`, as Kotlin allows, and an unrelated producer got `CLOSED`.

**Found by:** a tester of the clients.

**Cause:** only unchecked exceptions were caught, on the client's loop. The fix of [228](228-plain-throwables.md) missed this place.

**Fix:** it catches `Throwable`.

**Test:** `ConsumerTest.aFollowerThatThrowsACheckedExceptionFailsOnlyItself`.

**Cost:** none.

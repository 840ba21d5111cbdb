# 228. A handler that threw a plain `Throwable` hung its key

**Showed:** it was never retried, and nothing was logged. An exception whose `getMessage` threw a checked exception still stopped the client. Kotlin and Scala allow both.

**Found by:** a tester of the fix of 216.

**Cause:** only `Exception` and `Error` were caught around a handler, and only unchecked ones around its exception's text.

**Fix:** all three places catch `Throwable`.

**Test:** `AsyncHandlerTest`, for the first.

**Cost:** none.

# 89. A full broker let each connection open one more stream of 16,384 steps

**Showed:** Found by reading. That is 262 KB for each of 100,000 connections.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The check left out the stream that was being opened.

**Fix:** It counts that one too.

**Test:** `ConnectionSubscriptionsTest`.

**Cost:** none.

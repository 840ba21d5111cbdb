# 94. A poll called a topic missing after it had been made again

**Showed:** The topic was deleted and made again between two polls, and the second failed with `NO_SUCH_TOPIC`.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** `PollDispatcher` kept a failure until the next poll, however much later that came.

**Fix:** A poll that finds a waiting `NO_SUCH_TOPIC` or `CURSOR_EXPIRED` asks the topic again before it fails. A join that succeeds drops the failure of an earlier attempt.

**Test:** `OutdatedAnswerTest`.

**Cost:** One more request before such a failure.

# 302. The deletions of other topics starved a creation, and HTTP then said "create it first"

**Showed:** beside 16 callers that deleted other topics of two vnodes, a `PUT` of a new topic got 404. So did one on a full vnode.

**Found by:** a tester of the core.

**Cause:** a creation quoted the vnode's count of all deletions, so that a late copy cannot bring a topic back, and lost 32 times in a row. And `PUT` took every conflict to mean that the topic exists.

**Fix:** the count is kept for each of 64 buckets of names. `PUT` gives the creation's own error if there is no such topic.

**Test:** `CreateTopicTest`.

**Cost:** format: 64 more numbers in a vnode's state.

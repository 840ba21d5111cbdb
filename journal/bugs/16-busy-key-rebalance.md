# 16. A burst of one key got a healthy subscriber expelled, and the key was handled in two places

**Showed:** 209 records were handled twice, and 208 out of order.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** Half a second's work for 64 handlers is 32 s for one key, and a release had 10 s. The expelled member was not told.

**Fix:** That of [bug 15](15-rebalance-livelock.md). `KeyBacklog` limits each poll so that no key's queue exceeds 4 s of the handler's mean time, and so the release still comes within 10 s. [Giving queues back](../bunched-keys.md) has since replaced it. The coordinator also notifies a member that it removes.

**Test:** `BusyKeyRebalanceTest`, `SubscriptionTest.aKeysBacklogMayTakeLongerThanThePollInterval`.

**Cost:** While one key has 4 s of records queued, no other key's are polled.

# 45. An offline range stopped whole groups, and its topic could not be deleted

**Showed:** A replica was briefly down, and the other two were lost before it had caught up. No group that had ever read the topic could be joined, even for another topic.

**Found by:** the reviewer of the admitted limits, for the first list.

**Cause:** Since 0566e277 permits did without a follower that was down, so that follower's fence could not revoke them. And a new token waited for a revocation in every topic that the group had ever read.

**Fix:** That commit is undone: a permit covers only what every follower has, so any survivor's fence revokes it. A group also stops revoking in a topic that no member reads, after one last revocation (`UnreadTopicRevoker`). That spares it a topic that later loses its vnode, or all three replicas of a range.

**Test:** `OfflineRangeAfterExclusionTest`, `DownFollowerTest` and `UnreadTopicTest`.

**Cost:** While a follower is down, each batch of its segments is confirmed at the gate again. At 400 brokers with a zone down, that [trebled the connections](../failure-detector.md#what-was-still-slow) and saturated the machines; it was not measured again. A topic that loses its last member costs a revocation and a Raft entry, for which the leave waits up to 100 ms. The snapshots of ranges and groups change, and a request is gone.

# 39. After a zone with half of the brokers was lost, one restart stopped the cluster

**Showed:** The restarted broker said `NOT_INITIALIZED` for ever, though two replicas of everything were running.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** Serving needed half of the roster, but a start needed more than half. The root then had no majority with which to declare the zone lost.

**Fix:** One rule for both, `RosterPeers.isQuorum`: more than half, or exactly half with most of the root's replicas. No zone has most of those.

**Test:** `RestartAfterZoneLossTest`.

**Cost:** See [77](77-growth-during-tie.md).

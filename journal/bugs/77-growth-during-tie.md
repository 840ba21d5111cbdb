# 77. A tie that became a minority took records for ever

**Showed:** Two brokers of four were cut off, and three joined the other side. The two of seven still acknowledged records minutes later.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** Both sides of a tie served, and the side without the root could not learn of the larger roster.

**Fix:** Exactly half goes on only with most of the root's replicas (`RosterPeers.isQuorum`). If those are tied too, the first of them decides. A cluster of four needs a `MajorityProof` too: without one, two brokers that were paused throughout took records on waking.

**Test:** `GrowthDuringTieTest`, and `MinorityDetectorTest.ofTwoHalvesOnlyTheOneWithTheRootGoesOn`.

**Cost:** Availability: if half of the brokers fail with most of the root's replicas among them, the rest refuse everything. A broker of four that has stalled for 5 s refuses until it has counted.

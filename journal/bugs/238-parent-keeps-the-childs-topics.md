# 238. After a split is taken back, the parent vnode's retention deletes the child's records

**Showed:** on real brokers, after a [late rollback took back a split](230-map-taken-back.md). The topics' retention was then raised, and 45 s later 3 of 16 could not be read. Records that readers got were also listed as orphaned tails.

**Found by:** a tester of the fix of 230.

**Cause:** the map said that the split was complete, and the parent's log had no split. So both vnodes managed the child's topics, and only the child heard of a change of settings.

**Fix:** that map now [mostly loses](230-map-taken-back.md). Where it does not, a leader whose state reaches into a child's arc splits, whether or not the child is pending.
A replica of the child waits for that handover as long as its broker's replica of the parent has the arc [in a later term](265-child-waits-for-its-parent.md). It then has later terms than the first history's, and wins.

**Test:** `AfterALateRollbackTest.aLongerRetentionKeepsRecordsThoughASplitWasTakenBack`, and `SplitTakenBackTest.aSplitThatOnlyTheMapHasIsMadeAgainFromTheLaterState`.

**Cost:** none, since the fix of 265.

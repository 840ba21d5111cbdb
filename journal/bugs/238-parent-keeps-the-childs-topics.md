# 238. After a split is taken back, the parent vnode's retention deletes the child's records

**Showed:** on real brokers, after a [late rollback took back a split](230-map-taken-back.md). The topics' retention was then raised, and 45 s later 3 of 16 could not be read. Records that readers got were also listed as orphaned tails.

**Found by:** a tester of the fix of 230.

**Cause:** by reading, the map says that the split is complete, and the parent's log has no split. So both vnodes manage the child's topics, and only the child hears of a change of settings.

**Open:** no fix has been tried. A leader whose state reaches beyond its arc, with no child pending, could drop that part, or leave it alone.

**Test:** `AfterALateRollbackTest.aLongerRetentionKeepsRecordsThoughASplitWasTakenBack` is expected to fail.

**Cost:** none.

# 240. The witness of a late rollback gives up a child vnode's only state, and no leader is elected

**Showed:** in one of 18 runs on real brokers in which a [late rollback took back a split](230-map-taken-back.md), a topic had no leader for 40 s with all brokers up. On the simulator it had none for good.

**Found by:** a tester of the fix of 217.

**Cause:** two replicas that had never had the child started it empty, and elected the restored disk. The witness [discarded its log](217-diverged-replicas.md) for that leader, and then voted only for a log with that leader's term, which went with the restored disk.

**Fix:** the map says which groups began with a state, and none of those elects an empty log. A replica that has discarded its log votes for any that would have outranked it.

**Test:** `ElectionTest.replicasOfASplitsChildThatMissedItsSeedElectNobody`, and `SplitTakenBackTest.aSplitThatOnlyTheMapHasIsMadeAgainFromTheLaterState`, which meets the race for the vote with 3 seeds of 16.

**Cost:** a field in the map.

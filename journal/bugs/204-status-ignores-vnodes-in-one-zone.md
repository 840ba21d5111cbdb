# 204. The status showed no problem while vnodes had two replicas in one of three zones

**Showed:** on real brokers, when a third zone joined two. `cluster status --wait` succeeded with 49 of 64 vnodes still in two zones. A zone was killed then, and 21 vnodes lost their majority.

**Found by:** a tester of the operator's tools.

**Cause:** `ClusterStatus` applied the zone rule to segments, and not to Raft groups.

**Fix:** a vnode or the root counts as under-replicated until its replicas keep that rule.

**Test:** `NewZoneStatusTest`.

**Cost:** after a change of zones, `--wait` lasts until the replicas have moved.

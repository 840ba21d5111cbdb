# 107. A shrink of the root that could not be made was never called off, so the root was never repaired

**Showed:** a drain ordered the root from five replicas to three, just as two of those three lost power. The root served on with three of five. New brokers joined, and two minutes later the move still stood, with the dead replicas in place.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the leader rightly refuses such a change ([bug 38](38-drain-while-zone-is-down.md)). But the planner called off only moves that add a replica, and a group makes one move at a time.

**Fix:** the planner calls a shrink off once those that would remain have no majority, and then plans anew.

**Test:** `StalledRootShrinkTest`, and `ReplicaPlannerTest.aShrinkIsCalledOffIfThoseThatWouldRemainLoseTheirMajority`. `RaftHostRandomTest` now calls off shrinks too.

**Cost:** none.

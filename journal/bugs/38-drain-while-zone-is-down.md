# 38. A drain while a zone was down made the root give up its majority

**Showed:** with two of the root's five replicas down, a drain of a third stopped the map for good.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** the planner asked for a majority of the five, and then removed a living voter. The leader logged that unchecked, and two of the four that remained were down.

**Fix:** a leader changes the voters only if a majority of the old and of the new have just answered it ([the design](../joint-configurations.md)). `RootResizer` keeps the three replicas that
are best spread and up, and waits while one of them is down but not yet lost.

**Test:** `DrainWhileZoneIsDownTest`, and `JointConfigurationTest.noVoterIsRemovedWhileThoseThatWouldRemainHaveNoMajority` for the leader's own check.

**Cost:** such a drain leaves the root as it is for up to `--lost-after`.

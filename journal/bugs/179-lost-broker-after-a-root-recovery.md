# 179. After the root's recovery, a running broker that was dropped as lost could not join again

**Showed:** brokers were frozen or cut off, and the [recovered root](130-lost-root.md) dropped them as lost. When they returned they were refused until a restart, and told that they had been off the roster at the recovery.
That held for every broker that had been running since before the recovery, however much later it was lost. Random scenarios found it in a quarter of their runs.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** the root took any such broker that was off its roster for one that the old root might have removed.

**Fix:** a recovered root remembers the lost disks that it drops itself, among its removals, and lets them register.

**Test:** `RootRecoveryTest.frozenOnesThatTheNewRootHasDroppedAsLostJoinAgainWithoutARestart`.

**Cost:** they share the table's 2,048 entries.

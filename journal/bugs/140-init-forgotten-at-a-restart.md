# 140. Seeds that had agreed to one init forgot that at a restart, and could form a second cluster

**Showed:** seven brokers were initialized, and the three seeds were cut off before they got the map. After a restart, a second `init` made a cluster of those three.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** an initializer's mark was kept in memory only.

**Fix:** a broker saves the mark in its identity file before it answers the initializer. While that one is silent, `init` names it and says what to do.

**Test:** `ClusterInitializerTest.norDoesARestartLetSeedsThatAgreedToOneInitAgreeToAnother`, `norDoesTheRestartOfTheOneSeedThatTwoSetsShare` and `anInitializerThatIsGoneForGoodIsNamedWithTheWayOut`.

**Cost:** one fsync on each broker at init, and a field in the identity file. If an initializer is gone for good midway, the others must be emptied, where a restart was enough. They hold nothing yet.

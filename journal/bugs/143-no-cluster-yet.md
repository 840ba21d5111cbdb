# 143. A broker that was still joining told clients that there was no cluster, and to initialize one

**Showed:** a replacement broker that had not reached its seeds answered `There is no cluster yet: run 'keel cluster init'`.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a broker with an empty disk cannot know that.

**Fix:** it says that it has found none, and names both remedies, as its readiness probe did already.

**Test:** `ClusterInitializerTest.aBrokerThatIsStillJoiningDoesNotSayThatThereIsNoCluster`.

**Cost:** none.

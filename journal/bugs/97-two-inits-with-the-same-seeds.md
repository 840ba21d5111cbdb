# 97. Two sets of brokers with the same seeds could each be initialized

**Showed:** seven brokers started across a partition, or three of them restarted behind it. `cluster init` on each side made a cluster.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a founder needed most of the brokers that its process had heard of, and a seed that never answered was no obstacle.

**Fix:** a founder also needs most of its seeds. That needs no mark on disk, which would have made a founder's death block the others until their directories were emptied. As it is, a restart frees them.
At first a seed counted if it had ever been met. A review made two clusters with one that both sides had met, so now the seeds must answer.

**Test:** `ClusterInitializerTest.norDoTwoSetsWithTheSameSeedsThatHaveNeverMet`, `norDoesASeedThatBothSidesHaveMetCountForBoth` and `aRestartDoesNotLetTheSideWithoutTheSeedsInitializeARival`.

**Cost:** `cluster init` waits until most seeds are running and within reach.

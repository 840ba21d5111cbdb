# 97. Two sets of brokers with the same seeds could each be initialized

**Showed:** seven brokers started across a partition, or three of them restarted behind it. `cluster init` on each side made a cluster.

**Cause:** a founder needed most of the brokers that its process had heard of, and a seed that never answered was no obstacle.

**Fix:** a founder also needs most of its seeds. That needs no mark on disk, which would have made a founder's death block the others until their directories were emptied. As it is, a restart frees them.

**Test:** `ClusterInitializerTest.norDoTwoSetsWithTheSameSeedsThatHaveNeverMet` and `aRestartDoesNotLetTheSideWithoutTheSeedsInitializeARival`.

**Cost:** `cluster init` waits until most seeds have been started.

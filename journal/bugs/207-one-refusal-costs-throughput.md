# 207. After a refusal, disks that could not keep up stored up to a fifth less than they could

**Showed:** `OverloadTest`'s two cases of disks that cannot keep up had failed on about one other seed in ten, so any change could fail the build. Of 48 further runs none failed, but the lowest was 2% above its floor.

**Found by:** a developer, who ran the test with other seeds.

**Cause:** two.

1. A follower that refused one message as overloaded counted as late at once. The other two went on without it, and paid a `WatermarkBarrier` for each commit. It was caught up with 2 MiB in flight, half of what the producer had, so it could stay behind for the whole run.
2. After a refusal the producer sent one record as a probe, and waited for it, though its earlier batches had been stored meanwhile. On a slow disk that round trip takes as long as a whole window's.

**Fix:** a follower that has kept up is waited for after a refusal, as long as after a slow answer. A catch-up may have as much in flight as the producers have, beyond its 2 MiB. A batch that is stored after a refusal stands in for the probe.
A follower that is a second late under this load still stays behind, as in one run of 56 after the fix, and the pace is then a fifth lower, which is near the floor: that is the cost of [116](116-tail-of-the-last-second.md).

**Test:** `OverloadTest.aRefusalIsFollowedByNoProbeIfAnEarlierBatchIsThenStored`, for the second cause. The first has no scripted test, and shows only over many seeds. [The runs](../results/overload-seeds.txt), before and after.

**Cost:** under such an overload a producer sends about 8% in vain, and not 5%. One refusal by a follower can delay an acknowledgment by three to six commit times, and by 2 s at most.

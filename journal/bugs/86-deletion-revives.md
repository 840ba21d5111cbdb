# 86. A deletion that did not finish left its topic revived

**Showed:** the caller and the leader died during the deletion of a topic with an offline range. The topic lived on without the lost records, though nobody gave `--accept-loss`.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** A deletion revives each offline range first, and only its caller drove the next step.

**Fix:** The entry that allows such a revival also marks the topic, and `TopicDeletion` has every leader finish deleting it.

**Test:** `OfflineRangeTest.aDeletionThatHasGivenUpRecordsIsFinishedThoughItsCallerAndItsLeaderDie`.

**Cost:** a field in `AllowRevival`, and a snapshot item.

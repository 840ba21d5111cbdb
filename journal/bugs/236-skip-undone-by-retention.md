# 236. Retention of records that a group has read undoes its skip

**Showed:** on real brokers, after a revival and `keel group skip`, retention deleted the segment before the gap, which the group had read. Its members then stopped again with `CURSOR_EXPIRED`. Nothing is lost, and a second skip is needed.

**Found by:** a tester of the fix of 218.

**Cause:** a skip notes only the floor of its time. The gap later becomes part of the floor, which is then above that.

**Fix:** a topic with skips keeps a second floor, which only deleted records raise, and judges their groups by that (`GroupSkips`). One serves them all, since a new gap ends every skip.
To note the gaps' ends as a skip's floor would have hidden the later expiry of unread records before them.

**Test:** `LostSealedSegmentTest.aGroupsSkipOutlastsTheExpiryOfWhatItHasRead`, and `butNotTheExpiryOfWhatItHadYetToReadBeforeTheGap`.

**Cost:** one more floor for a topic with skips. Format: a snapshot item.

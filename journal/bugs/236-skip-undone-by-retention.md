# 236. Retention of records that a group has read undoes its skip

**Showed:** on real brokers, after a revival and `keel group skip`, retention deleted the segment before the gap, which the group had read. Its members then stopped again with `CURSOR_EXPIRED`. Nothing is lost, and a second skip is needed.

**Found by:** a tester of the fix of 218.

**Cause:** a skip notes only the floor of its time. The gap later becomes part of the floor, which is then above that.

**Open:** no fix has been built. The skip would have to keep its gaps. To note their ends as its floor would hide the later expiry of unread records before them.

**Test:** `LostSealedSegmentTest.aGroupsSkipOutlastsTheExpiryOfWhatItHasRead`, whose run with an expiry is expected to fail.

**Cost:** none.

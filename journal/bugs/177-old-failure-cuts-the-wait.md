# 177. A failure of long ago cut short retention's wait for an unreadable segment

**Showed:** a segment could not be read, and its topic's retention was then lifted. When it was set again, the first failed read dropped the segment with an assumed floor, which can expire a cursor that missed nothing.

**Found by:** a reviewer of the fixes.

**Cause:** `ExpiryQueue` forgot when the failures began only once a search succeeded.

**Fix:** it forgets that whenever the topic has nothing to search.

**Test:** `CursorExpiryTest.aFailureOfLongAgoDoesNotCountTowardsThatMinute`.

**Cost:** a failed poll of the clocks begins the minute again.

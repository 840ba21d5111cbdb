# 74. `Revive` told of another topic's segments

**Showed:** an admin of one topic got the number of records and the last timestamp of another's segment.

**Found by:** the reviewer of security, for the first list.

**Cause:** Each named segment was looked up in the whole vnode.

**Fix:** A request that names another topic's segment is refused.

**Test:** `ForeignRevivalTest`.

**Cost:** none.

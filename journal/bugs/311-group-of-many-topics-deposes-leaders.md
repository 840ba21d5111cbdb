# 311. A group that read 10,000 topics stalled the control loops, and took no more members

**Showed:** each member read another 1,000 topics. From the fifth join on leaders were deposed, and other groups waited up to 11.5 s.

**Found by:** a tester of the core.

**Cause:** a join or a sync searched the group's list of topics once for each of its own. A join also copied that list for each, and counted each one's subscribers apart.

**Fix:** a long list has a sorted index (`TopicIndex`). New topics are added, subscribers counted and dormant topics marked in one pass.

**Test:** `ManyTopicsTest` counts the bytes that a join allocates.

**Cost:** 8 bytes for each topic of a group that has over 16.

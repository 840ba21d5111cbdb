# 30. A member that had missed nothing was told `CURSOR_EXPIRED`, after a later split

**Showed:** Retention overtook a group, and the range was then split. The members of both halves were told, though the deleted record was in one.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** The floor has one step for each slice that existed at the deletion. To say which half had lost records would take a position for every key that ever had one, which no bounded state can hold.

**Fix:** The question is no longer asked. A topic notes each range that is first split after a deletion (`SharedFloor`), and a group whose committed cursor is below that floor keeps the range's parts with one member. That member has really missed a record. Within 10 s of its skipping and committing, the parts are shared out.

A topic also kept only its first 4,096 boundaries, so a range that began at a later one shared a step of the floor with its neighbour. It now keeps them all, and beyond that number refuses to split a narrow range in a new place.

**Test:** `FalseExpiryAfterSplitTest`, which gains that skip and commit, and `TopicBoundariesTest`.

**Cost:** The keys of a half that lost nothing wait for the skip too, as they did. A topic's snapshot and its layout have a new field. Once a topic's ranges have begun at 4,096 hashes, a hot range of 1/1,024 of the keys or less may stay whole.

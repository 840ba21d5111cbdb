# 27. A start from a future time gave earlier records

**Showed:** A group that was to take over at midnight, and was started at eleven, got the last hour too.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** `PositionResolver` fell back on the present end, and nothing filtered later records.

**Fix:** Each writer says from what time its later records are stamped, and the start is resolved only once all have passed the time asked for. A time up to 2 s ahead is waited for, since a caller's clock may be a little fast. A later one is refused with `BAD_REQUEST`.

**Test:** `FutureStartTest`.

**Cost:** A start from the present may wait for up to 2 s. A writer's answer has two new fields.

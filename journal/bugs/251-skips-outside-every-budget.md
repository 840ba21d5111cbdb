# 251. Groups' skips were outside every budget

**Showed:** on the simulator, a vnode took skips for made-up groups far beyond its part of the heap. The administrator of a topic could store 1,000 in it, each with a floor of up to 16 KB, in every replica and snapshot.

**Found by:** a developer, while fixing 236.

**Cause:** the fix of [218](218-group-cannot-pass-a-gap.md) bounded the skips of a topic, and not those of a vnode.

**Fix:** `SkipBudget` gives them a sixteenth of the history's budget. Past that, a topic with more than an even share is refused, so one tenant cannot take another's room.

**Test:** `SkipBudgetTest`.

**Cost:** `keel group skip` can be refused with `DISK_FULL`, after thousands of skips in one vnode. Only a new gap or the topic's deletion frees them. Members can still skip by themselves.

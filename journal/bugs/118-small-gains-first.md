# 118. A full broker rewrote its oldest files for a few bytes each, before those that a large deletion had emptied

**Showed:** a fiftieth of twenty old files was dead, and half of the newest. On a slow disk, none of the newest had been touched after five minutes. A large disk would be rewritten whole before it took records again.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the fix of [99](99-small-deletion-frees-nothing.md) made any dead byte worth a rewrite, and the queue goes by age.

**Fix:** the queue again holds only files of which a sixteenth is dead. When it has no work and records are refused, the file with the largest dead share is rewritten (`CompactionPolicy.lastResort`).

**Test:** `FullDiskTest.oldFilesWithLittleToFreeDoNotHoldUpALargeDeletion`.

**Cost:** a full broker walks its list of files before each such rewrite.

# 161. A journal file that had outgrown the heap, or 2 GiB, would stop every start

**Showed:** by reading; the test sees a file of 18 MB read in one piece. A journal file grows for as long as no other can be made, as when the inodes have run out.

**Found by:** a reviewer of the fixes of storage.

**Cause:** `JournalReplay` read each file into one buffer.

**Fix:** it reads 4 MiB at a time, or one unit if that is larger (`FileWindow`).

**Test:** `JournalReplayTest.aFileThatOutgrewItsSizeIsNotReadIntoMemoryAtOnce`.

**Cost:** none.

# 270. A broker that had to stop ran on while its standard error was blocked

**Showed:** a second broker with an id that was in use, and a full pipe for its log, still ran after 30 s.

**Found by:** a tester of the fix of 260.

**Cause:** it printed its reason before it exited.

**Fix:** it exits after 5 s, whether or not that has been printed.

**Test:** `BlockedLogIT`.

**Cost:** none.

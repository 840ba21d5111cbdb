# 117. At a cold start, a minority of old copies made every sound broker stop and ask to be emptied

**Showed:** five brokers started one by one, the first two on old copies. Each of the other three stopped, and told the operator to empty its directory.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the fix of [5](05-later-broker-after-a-restore.md) stopped a broker that was ahead of most of the peers that had answered so far.

**Fix:** it stops only if that would hold though all the absent peers proved sound, and otherwise waits for them. Its message no longer assumes that the restore was meant.

**Test:** `OldCopiesAtAColdStartTest`.

**Cost:** none.

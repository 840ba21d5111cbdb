# 62. One passing read error hid a run of a sorted file until a restart

**Showed:** After one I/O error, a copy's intact records could not be read, so the copy could not repair itself.

**Found by:** the reviewer of storage, for the first list.

**Cause:** `SortedFileReader.rootOf` cached an empty index for a root that it could not read.

**Fix:** A failure is not cached.

**Test:** `TransientReadErrorTest`.

**Cost:** A root that is really damaged is read again by each search, until it is repaired.

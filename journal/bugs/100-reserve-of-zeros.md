# 100. The reserve held no space on a file system that compresses

**Showed:** by reading; it was an admitted limit. It was not tried on such a file system.

**Found by:** the authors of the documents, which admitted it.

**Cause:** the reserve was a file of zeros.

**Fix:** `DiskFile.occupy` writes random bytes to a real file.

**Test:** `RealDiskTest.occupiedSpaceCannotBeCompressed`.

**Cost:** none.

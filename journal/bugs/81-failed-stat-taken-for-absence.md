# 81. One failed `stat` at a start quarantined a sound disk

**Showed:** With one I/O error injected into a start, the broker said that its journal had lost writes, and set its files aside.

**Found by:** the reviewer of storage, for the first list.

**Cause:** `RealDisk.list` used `Files.isRegularFile`, which is false on any error. The journal file was left out, and taken for missing.

**Fix:** Only a file that has gone is left out. Any other error fails the listing, and stops the start.

**Test:** `RealDiskTest.aFileThatCannotBeLookedAtFailsTheListing`.

**Cost:** None.

# 176. Directories beneath two mount points took their brokers' ids, and kept acknowledged records from the cluster

**Showed:** each of two brokers had once run without its volume, and had then got it back. After a power cut both started unmounted again, and were ready at once.
When the volumes were mounted, a topic stayed offline: its newest segments lay on the two hidden directories.

**Found by:** a reviewer of the fixes.

**Cause:** the fix of [40](40-unmounted-volumes.md) held back only an empty directory, and one that has been on the roster is not empty.

**Fix:** `DiskReplacement` holds back any disk that has no Raft replica in the map. Its refusal asks whether the volume is mounted.

**Test:** `UnmountedVolumesTest.evenIfEachHasRunWithoutItsVolumeBefore`.

**Cost:** a real disk that returns after its replicas have moved also waits, while its successor and a partner are both down. Starting either ends that, and so does `keel cluster remove`.

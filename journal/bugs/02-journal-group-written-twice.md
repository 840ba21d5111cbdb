# 2. A full disk at the watermark's write put a journal group on disk twice

**Showed:** On btrfs, after the disk had been full for a moment, none of 4,000 acknowledged records could be read, or the brokers could not start.

**Found by:** the reviewer of storage, for the first list.

**Cause:** `Journal.commit` took any `DiskFullException` to mean that its group was not written. If it came from the watermark, the group was already flushed, and the retry appended it again.

**Fix:** The journal remembers that the group is written, holds its acknowledgments, and retries only the watermark.

**Test:** `CopyOnWriteDiskTest`.

**Cost:** None.

# 257. After a vnode's recovery, retention by size deleted some of the newest records

**Showed:** on real brokers, with a busy and a quiet range and 40,000 bytes to keep. The last record before the loss was deleted after 28,000 more bytes, while older ones stayed.

**Found by:** a tester of the operator's tools.

**Cause:** [retention](196-size-retention-deletes-the-newest.md) takes the sealed segments to be in the order of their seals. A recovery adopted them in the order of their beginnings, so a quiet range's long-lived segment went first.

**Fix:** a segment is adopted when the next on any of its keys begins, or else last (`SealOrder`).

**Test:** `RetentionAfterRecoveryTest.aQuietRangesNewRecordOutlivesABusyRangesOldOnes`.

**Cost:** a segment whose successor left no trace is kept longer than it need be.

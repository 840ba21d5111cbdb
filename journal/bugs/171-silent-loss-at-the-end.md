# 171. Readers were not told of records that a recovery or a revival gave up at the very end of a range

**Showed:** a range's last records were only on lost brokers. After the [vnode's recovery](43-lost-vnode.md), a reader went from the records before them to the new ones with no error.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** a gap was known only from a later segment or a seal, and there is neither. Two replicas acknowledge a record while the third is away, so the disks that are left are byte for byte the same whether or not the lost two took one.
Keel could say only "expired", which may be false, or nothing.

**Fix:** a third answer, `POSSIBLE_GAP`, which is true in both histories. A revival or a recovery records a `PossibleGap` before each range's new segment, and a reader passes it only by skipping what has expired.
The next segments' descriptors carry it, so that a later recovery finds it. There is none if the survivors show that nothing is missing:

- *A revival:* the survivor is the writer, and has not been restarted. It has every record.
- *A recovery:* the writer wrote the last segment until the recovery stopped it, and one of its followers had not been fenced. A seal needs the writer or both followers, so no segment followed.

To tell only those readers that did miss a record is impossible. A trace on a third disk before each acknowledgment would end the promise that a range goes on with one replica down.

**Test:** `RecoveryLossesTest.aReaderIsToldThatTheLastRecordsMayBeLost`, `PossibleGapTest`, `RandomRecoveryTest` and `OfflineRangeTest.aReaderIsToldWhereARevivalMayHaveGivenUpRecords`.
The first replaces a test that asked for the impossible: an error if, and only if, a record was lost.

**Cost:** availability. Readers and groups stop there until they skip, mostly with nothing lost, and so does each later read from before it, until retention has deleted a later segment.
After a recovery that is each range whose writer or both followers were lost, whose last segment was empty or being rolled, and all of them if the recovery had to begin again.
Format: an error code, a snapshot item, and fields of `SegmentDescriptor`, `FenceTopic.Copy`, `FinishSeal` and `Reopen`.

# 171. Readers are not told of records that a recovery or a revival gives up at the very end of a range

**Showed:** a range's last records were only on lost brokers. After the [vnode's recovery](43-lost-vnode.md), a reader went from the records before them to the new ones with no error.

**Cause:** a gap is known from a later segment or a seal, and there is neither.

**Open:** no fix is possible that keeps the other promises. Two replicas acknowledge a record while the third is away, so the disks that are left are byte for byte the same whether or not the lost two took one.
A recovery must therefore tell every reader of a gap, or none. To tell them all would call valid cursors expired in nearly every recovery, and stop every group although nothing was lost.
To leave a trace on a third disk before each acknowledgment would end the promise that a range goes on with one replica down. The operator is told, and accepts the loss. The records are [listed](170-unseen-segment-not-listed.md) if a broker returns.

**Test:** `RecoveryLossesTest.aReaderIsToldIfAndOnlyIfTheLastRecordsAreLost`, whose run with a loss is expected to fail.

**Cost:** none.

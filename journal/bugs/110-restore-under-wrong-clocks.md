# 110. After a restore under a majority of wrong clocks, a saved cursor skips new records

**Showed:** all brokers were restored while their clocks were a year behind. A cursor from before was refused as beyond the end, until the clocks were right and the range next failed over. It then skipped all that lay between. If the clocks were instead a year ahead at some failover before the backup, the cursor skips at once and ids are used twice, at any restore in that year.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the [gap after a restore](04-restore-skips-new-records.md) came from the time of day. The restart after the backup and the one after the restore begin from the same disks, and nothing else on the brokers says which is the later.

**Fix:** no clock is read. The gap is random, up to 2^54 positions, so a position's high bits are in effect a random epoch, which every cursor and id names at no cost in format.
A topic remembers the positions that each range has skipped, at such a gap or at a merge. No reader of this history was ever there, so refusing them refuses no valid cursor.
A read, a group's start, and a member's fetch or commit are refused there, and beyond the active segment's limit. A member is told `NOT_OWNER`, and goes on from the committed cursor.
A cursor within the limit of a segment that both histories share is before every later record, and is served ([98](98-late-rollback-reuses-positions.md)).

Two limits remain:

- **Chance.** A stale cursor passes if it falls where the new history has been: its keys' records and 2^29 for each gap, in a spread that starts at 2^54 and is 2^48 after a thousand gaps. That is one in 30 million at first, and one in 500,000 then.
  The spread shrinks so that positions last for billions of gaps.
- **Memory.** A range remembers 1,024 gaps above its floor. A stale cursor that is first used after so many further failovers, within the retention, is served.
  A gap takes roughly 90 bytes of its vnode's heap, which no budget counts, and an idle range keeps one for each crash of its writer.

**Test:** `RestoreUnderWrongClocksTest`, `RestoredClusterCursorsTest`, `CommitCoverageTest.aCursorOfRecordsThatARestoreTookBackHasLostItsKeysToo` and `RestoreGapTest`.

**Cost:** a reader whose cursor is from after the backup is now refused, where right clocks let it carry on. Positions take up to nine bytes, and a range's `start` in JSON can exceed 2^53.
A group's first commit beyond a gap costs a request, and so does a fetch from far behind what its gateway has seen. Format: a snapshot item for each gap, and `Fenced` loses its time.

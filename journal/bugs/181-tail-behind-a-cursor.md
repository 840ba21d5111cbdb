# 181. A vnode's recovery brought back a failed writer's records behind a live cursor, silently

**Showed:** in random scenarios, a reader that ran through a [recovery](43-lost-vnode.md) never got a few records that a new reader got, and was told nothing. A producer that resends one is told that it is stored.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** the lost replicas sealed a segment below its writer's tail, and a reader followed them to the successor's start. The recovery finds no trace of either, and keeps the longest copy, since such a tail cannot be told from acknowledged records.
The start lies beyond that tail if a replica had ever been restarted, and since [169](169-tail-takes-lost-ids.md) always.

**Fix:** that of [171](171-silent-loss-at-the-end.md). A segment that may have been sealed is followed by a `PossibleGap`, which reaches up to the recovery's own start. Every earlier cursor is below that, so it is told `POSSIBLE_GAP` before it gets a new record.

The reader is told, and not given the tail: it finds that by reading again from an earlier time. Two ways to deliver it were built and dropped:

- *Move such a cursor back.* A last record that was a tail, and one that was replicated and read, give the same cursor and the same recovered records. So it repeated records.
- *Let a cursor enter a segment only with its first record.* That changes every read, and does nothing for a cursor that has passed a record of the lost successor.

**Test:** `RecoveredPositionsTest.aCursorIsToldThatATailMayHaveComeBackBehindIt`, which replaces one that asked for the tail itself, and `RandomRecoveryTest`.

**Cost:** that of 171.

# 181. A vnode's recovery can bring back a failed writer's records behind a live cursor

**Showed:** in random scenarios, a reader that ran through a [recovery](43-lost-vnode.md) never got a few records that a new reader got, and was told nothing. A producer that resends one is told that it is stored.

**Cause:** the lost replicas sealed a segment below its writer's tail, and a reader followed them to the successor's start. The recovery finds no trace of either, and keeps the longest copy.
The start lies beyond that tail if a replica had ever been restarted, and since [169](169-tail-takes-lost-ids.md) always.

**Open:** such a tail cannot be told from acknowledged records, so it must be kept. Two fixes were built, and neither is in the code:

- **Move such a cursor back.** Both variants delivered records again that it had passed. A last record that was a tail, and one that was replicated and read, give the same cursor and the same recovered records, so no rule on today's cursor serves both.
- **Let a cursor enter a segment only with its first record** (`RecordStream.positionsAt`, and starts from the latest record or a time). That mended 5 of the 8 failing scenarios, and passes the marked test. It changes every read, and awaits a review and the simulation.
  A cursor that has passed a record of the lost successor would still skip the tail. For that, the cursor must carry the sealed end.

The fix of 169 stays: without it a reader drops such a record as a repeat, and this bug remains in any cluster that has had a restart.

**Test:** `RecoveredPositionsTest.noRecordAppearsBehindACursor`, whose run with a tail is expected to fail.

**Cost:** none.

# 181. A vnode's recovery can bring back a failed writer's records behind a live cursor

**Showed:** in random scenarios, a reader that ran through a [recovery](43-lost-vnode.md) never got a few records that a new reader got, and was told nothing. A producer that resends one is told that it is stored.

**Cause:** the lost replicas sealed a segment below its writer's tail, and a reader followed them to the successor's start. The recovery finds no trace of either, and keeps the longest copy.
The start lies beyond that tail if a replica had ever been restarted, and since [169](169-tail-takes-lost-ids.md) always.

**Open:** no fix has been tried. Such a tail cannot be told from acknowledged records, so it must be kept. What is left to try is to refuse a cursor that lies between it and the recovery's start, or to move that cursor back to the tail.

**Test:** `RecoveredPositionsTest.noRecordAppearsBehindACursor`, whose run with a tail is expected to fail.

**Cost:** none.

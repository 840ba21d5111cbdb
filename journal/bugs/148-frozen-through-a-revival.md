# 148. Replicas that were frozen through a revival acknowledged records that were lost

**Showed:** a writer and one follower were frozen, and an operator revived their range. They woke out of reach of the survivor and of the topic's leader, and acknowledged a record in the old segment.

**Cause:** a revival ends a segment without fencing a majority. A writer gave up its segments when it was cut off, but not when it had stood still.

**Fix, for a frozen process:** a writer whose loop has stalled for 5 s abandons its segments before it acknowledges anything (`DataLoopStalls`), as it [drops its permits](32-permit-after-a-revival.md).

**Fix, for a suspended machine:** its monotonic clock stands still, but its time of day is set right as it wakes. So a step of 5 s in the time of day counts as a stall. `CLOCK_BOOTTIME` would miss a virtual machine whose host sets its clock.

**Open:** for machines that wake with both clocks where they stopped, as a paused virtual machine may, until its time is set. The two wake with the very state and clocks that they would have if no time had passed, and a majority must then go on without the third replica.
Only asking the vnode before each such acknowledgment could tell, and that was not built. The operator's word that they are off is false in this case, and the records are kept as an orphaned tail.

**Test:** `OfflineRangeTest.aWriterThatWasOnlyFrozenAcknowledgesNothingWhenItWakes`, whose second run, with both clocks standing still, is expected to fail.

**Cost:** a stall of 5 s rolls the broker's segments, as its failover had mostly done already. So does setting its clock forward by as much.

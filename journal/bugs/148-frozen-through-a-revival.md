# 148. Replicas that were frozen through a revival acknowledged records that were lost

**Showed:** a writer and one follower were frozen, and an operator revived their range. They woke out of reach of the survivor and of the topic's leader, and acknowledged a record in the old segment.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a revival ends a segment without fencing a majority. A writer gave up its segments when it was cut off, but not when it had stood still.

**Fix, for a frozen process:** a writer whose loop has stalled for 5 s abandons its segments before it acknowledges anything (`DataLoopStalls`), as it [drops its permits](32-permit-after-a-revival.md).

**Fix, for a suspended machine:** its monotonic clock stands still, but its time of day is set right as it wakes. So a step of 5 s in the time of day counts as a stall. `CLOCK_BOOTTIME` would miss a virtual machine whose host sets its clock.

**Fix, for machines that wake with both clocks where they stopped,** as a paused virtual machine may: they cannot know that time has passed, but the vnode knows of the revival. So before a writer acknowledges a record that one replica lacks, it asks the vnode, which answers after
a ReadIndex round (`RevivalCheck`). The question goes out beside the exchange of watermarks. A record that all three have flushed needs none, since the survivor's fence would have stopped it.

**Open:** if all three replicas are suspended in that way, and the operator gives up the whole segment. No replica is fenced then, and the three wake with the very state and clocks that they would have if no time had passed.
Only asking the vnode before every acknowledgment could tell. That would put a Raft leader on the path of every record, and stop every topic at each election. It was not built. The operator's word that the brokers are off is false in this case, and the records are kept as an orphaned tail.

**Test:** `OfflineRangeTest.aWriterThatWasOnlyFrozenAcknowledgesNothingWhenItWakes`. `norIfAllThreeReplicasWereSuspendedWithTheirClocks` is expected to fail.

**Cost:** a stall of 5 s rolls the broker's segments, as its failover had mostly done already. So does setting its clock forward by as much. While a follower is down or late, each round of a segment's acknowledgments costs a request to its vnode,
and waits if the vnode has no leader. That load was not measured at scale. Protocol: `ConfirmActive`.

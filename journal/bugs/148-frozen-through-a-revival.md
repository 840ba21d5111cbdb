# 148. Replicas that were frozen through a revival acknowledged records that were lost

**Showed:** a writer and one follower were frozen, and an operator revived their range. They woke out of reach of the survivor and of the topic's leader, and acknowledged a record in the old segment.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a revival ends a segment without fencing a majority. A writer gave up its segments when it was cut off, but not when it had stood still.

**Fix, for a frozen process:** a writer whose loop has stalled for 5 s abandons its segments before it acknowledges anything (`DataLoopStalls`), as it [drops its permits](32-permit-after-a-revival.md).

**Fix, for a suspended machine:** its monotonic clock stands still, but its time of day is set right as it wakes. So a step of 5 s in the time of day counts as a stall. `CLOCK_BOOTTIME` would miss a virtual machine whose host sets its clock.

**Fix, for machines that wake with both clocks where they stopped,** as a paused virtual machine may: they cannot know that time has passed, but the vnode knows of the revival. So before a writer acknowledges a record that one replica lacks, it asks the vnode, which answers after
a ReadIndex round (`RevivalCheck`). The question goes out beside the exchange of watermarks. A record that all three have flushed needs none, since the survivor's fence would have stopped it.

**Fix, if all three replicas are suspended in that way,** and the operator gives up the whole segment. No replica is fenced then, so the [quorum that a writer asks](83-first-seconds-of-a-minority.md) before each produce must tell it.

- The map keeps the epoch of each disk's latest loss, also once the disk is back. A broker abandons its segments when a new map shows that it was lost or replaced meanwhile.
- An echo names the asker's epoch, and its answer the disks that were given up since. An answer that names the asker does not count.
- A revival with no survivor ends only once most of the roster has that loss on disk, or all that are not lost (`LostWriterFence`). So every quorum has a broker that knows.

Asking the vnode before every acknowledgment would have put a Raft leader on the path of every record.

Suspended brokers that are a quorum of the roster that they last knew, as three of five are, are [290](290-replaced-majority.md).
A record that was already past the gate at the suspension may be acknowledged after it: it is one of those that the revival gave up.
Until the writer has the map, a stream with a permit may also still get such records, which no other member gets.

**Test:** `StaleWriterTest`, with 9 and 12 brokers, and `LostWriterFenceTest`.

**Cost:** a stall of 5 s rolls the broker's segments, as its failover had mostly done already. So does setting its clock forward by as much. While a follower is down or late, each round of a segment's acknowledgments costs a request to its vnode,
and waits if the vnode has no leader. That load was not measured at scale. Protocol: `ConfirmActive`.
A broker that returns from being lost refuses produces and groups' requests until it has the map, and one that is starting answers no echo. An echo is a few bytes longer, and there are no more of them.
A revival with no survivor asks every broker once for each range. Format: `ClusterMap.losses`, and fields of `Echo`, `EchoRow` and their answers.

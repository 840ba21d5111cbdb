# Clocks and the floor

At e470320 retention compared the vnode leader's clock with the writer's last timestamp. Either clock alone could delete a week of
records in three seconds, and one timestamp from the future was inherited by every later record of its keys.

## Whose time

| Option | Verdict |
|---|---|
| Have a majority confirm the leader's "now", and keep the writer's timestamps as the age | A writer that is behind still makes its segment old |
| Poll the clocks inside each seal | Adds a round trip to every failover |
| Date a seal from an earlier poll and the leader's monotonic clock | One clock again: a suspended leader dates too early |
| **Date sealed segments in the next round, from a poll that began after the seal** | Chosen. It costs one Raft entry in a round that follows a seal, and two calls a second on a vnode with a retention by age |

Since [149](bugs/149-two-clocks-ahead.md) a segment has a second date, by the vnode's uptime, and must be old by both.

A date is never revised. Lowering one would be safe under one wrong clock, but a cluster that started once with all its clocks in 1970 would
then delete its whole history.

An idle segment used to be rolled when its last timestamp was old. It is now rolled twice in each span of the retention if it has records, so
its last record stays up to half the retention longer than it did.

Timestamps within a segment must not fall, since a seek bisects them. Ending a segment after a wrong timestamp limits the harm of a clock that is ahead,
but does nothing for one that is behind. So the writer also corrects its clock by its followers'. A broker's first segment waits for that poll, and [so does a record after a quiet spell](bugs/184-drift-while-quiet.md).

## Where the floor lies

The floor was raised to a deleted segment's end for all its keys. A group commits only where it was given records, so after a split the half
with no record in the parent stayed below that end, and was told that it had expired.

| Option | Verdict |
|---|---|
| Have members commit positions that they passed over no record | Does nothing for a half that no member was reading, and costs commits |
| The last deleted position of every key | Unbounded |
| Have the writer track 1,024 fixed slices | Work for each record, lost with the writer, and a large floor for every topic |
| **Read a segment backward when it is deleted, with one slice for each boundary that the topic has had** | Chosen. A cursor steps only at such boundaries |

A topic that has never been split reads nothing. Another reads each deleted segment at most once, a MiB at a time and one topic at a time on each vnode, and stops when
every slice has shown a record. Its cost on real disks has not been measured.

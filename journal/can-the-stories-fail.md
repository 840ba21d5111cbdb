# Can the stories fail?

`StormTest` ran traffic, members and readers under random kills, power cuts, pauses, partitions, splits and merges. It passed its first
2,000 seeds, at 719a81c, with no fix. That could mean that the broker was right, or that the test was blunt. So each of fourteen safety
rules was taken out of the code in turn, at a6f364a.

| Rule removed | Storm seeds of 100 that failed | Caught by a story in |
|---|---|---|
| a seal takes the longest reply | 66 | `SealingTest` |
| a successor inherits the producer table | 71 | `SealingTest`, `ReshapingTest` |
| only one boot writes a segment | 66 | `SealingTest`, `GroupsTest` |
| a merged range starts at the higher end | 8 | `CursorPropertiesTest`, `ReshapingTest` |
| a follower flushes before it answers | 0 | `SealingTest` |
| no batch overtakes another | 0 | `SealingTest` |
| a batch waits at the gate | 0 | `GroupsTest`, `ReshapingTest` |
| the coordinator's confirming round | 0 | `GroupsTest` |
| a cursor speaks only for keys held since | 0 | `GroupsTest` |
| a majority holds a segment before its end is committed | 0 | nothing |
| a fence is flushed before it is answered | 0 | nothing |
| a follower heeds its fence | 0 | nothing |
| readers see only what is committed | 0 | nothing |
| an active range goes only to the holder of all of it | 0 | nothing |

So the storm was blunt: it found four. Its clients are well behaved, its traffic is light, and other rules cover for a missing one. A
fenced follower tells the writer, for one, which then stops before the fence is ever tested. The last five now have a story each in
`FencingRulesTest`, which fails without the rule. The first story for "a majority holds" did not: its seal was held up by the cut itself.
It now picks a topic whose leader has no copy, and looks at the metadata instead of at the request.

The storm needs clients that keep old tokens, faults aimed at the steps of a seal, and slow disks, before its passing says much.
[`simulate`](aiming-faults.md) has those, and has replaced it.

## Damaged and full disks

Fifty-two rules were taken out in turn, at ee3d688. Eight removals were caught by nothing. One of those rules was needless, and is gone.
The other seven, marked *, have a story now, which fails without the rule.

| Rule removed | Caught by |
|---|---|
| a damaged copy gives no length; it mends itself when it is fenced; it reads its own remains* | `DamagedDiskTest` |
| its writer gives up; an active segment is rolled; a sealed one's chore is put back | `DamagedDiskTest` |
| a copy that no vnode wants is given up, and only such a one | `DamagedDiskTest` |
| a damaged copy is fenced; its remains can be read; they outlive a half-made edition | `DamageTest` |
| a damaged file stays while anything live is in its holes; a merge that meets one is dropped; the checkpoint marks the file | `DamageTest` |
| a read stops at a hole; a search by time fails if it met one | `DamageTest` |
| a bad page condemns all the editions that it may cover | `ScrubTest` |
| the scrub reads blocks, keeps its pace, and begins at a random file | `ScrubTest` |
| it mends the journal, and checks units' bodies, a spare's header and the checkpoint | `ScrubTest` |
| a filler and a source each keep their pace, and a seal's fill does not | `BackfillTest` |
| a full writer*, a writer with full followers, a full follower and a full filler refuse; a stranded writer gives up | `FullDiskTest` |
| a seal may use the headroom; the producer is told why; the reserve is drawn on | `FullDiskTest` |
| a burst counts at once; the margin; the lower bar for rewriting; emptying the journal; the reserve's floors | storage's `FullDiskTest` |
| a sort is tried again*; room is kept for the largest file*; a merge* and a rewrite* must fit | storage's `FullDiskTest` |
| a group that found no room is written again in the same place, and in the same file | `CrashTest` |
| the journal, the spares, a sort and a merge each wait only for room, and stop at any other error | `FailedWriteTest` |
| an idle broker lets its old journal files go* | `SortingTest` |

## The minority, and old disks

Each rule was taken out in turn, at d29aba6. Those marked * had no story, or one that passed without them, and have one now.

| Rule removed | Caught in |
|---|---|
| a writer in a minority refuses; a leader refuses; a coordinator neither writes nor expires | `MinorityTest`, each |
| a client says why it found no leader | `MinorityTest` |
| a broker's own probes give cause for a count; brokers are counted by name | `HeadcountTest`, each |
| nothing answers before the disk is cleared; it takes a majority; a majority waits briefly for the rest | `OldDiskTest`, each |
| asking goes on after the start; each witness is asked twice | `OldDiskTest`, each |
| a mark goes ahead of an answer; ahead of a call or a notice * | `OldDiskTest`, each |
| marks are saved; earlier boots' marks are kept; a run that is not cleared tells none | `OldDiskTest`, each |
| a mark is held against the end of its own run | `OldDiskTest`, `DataDirectoryTest` |
| gossip carries the data loop's last flush * | `StartingTest` |
| a disk that is not cleared does not register * | `JoiningTest` |
| the note outlasts the moving of the files | `DataDirectoryTest` |
| an unknown version is no damage; nor is a failed read * | `StartingTest`, each |
| recovery writes the last group again | `JournalTest` |

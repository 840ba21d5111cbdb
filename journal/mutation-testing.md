# Mutation testing of the safety rules

A test that passes may only be blunt. The first random test passed 2,000 seeds, at 719a81c, and then caught 4 of 14 rules that were taken
out of the code, at a6f364a. [`simulate`](aiming-faults.md) has replaced it.

So each safety rule was removed in turn, by the smallest edit: 71 removals, on the code of 97c5262. **Each now fails a story.** The middle
column is how many of `SimulationTest`'s 300 seeds failed; with nothing removed, none did. The last names the first story to fail. Only the
likely classes were run. A star marks a story that was written because those had passed, or had failed only by the way.

| Rule removed | Seeds of 300 | Story |
|---|---|---|
| **Control plane** | | |
| a precondition is checked at apply time: a commit's token | 1 | `GroupStateMachineTest` |
| … a seal's beginning; the first end wins; an expiry's settings | 0; 0; 0 | `TopicStateMachineTest` \* |
| … a group's deletion | 0 | `GroupStateMachineTest` \* |
| … a change of settings; a revision of the map | 0; 0 | `AlterTopicTest`; `RootStateTest` |
| a read waits for a round: of a topic; of a list | 0; 0 | `DeposedLeaderTest` \* |
| … of a group; the gate's question | 34; 2 | `GroupsTest` |
| the round began after the request | 7 | `ReadIndexTest` |
| what an old term proposes is refused | 6 | `ReplicationTest` \* |
| a flush holds back all that a replica sends; its votes alone; its followers' answers | 8; 1†; 11 | `ReplicationTest` |
| **Cursors** | | |
| a child starts at its parent's end; a merged range at the higher end | 297; 184 | `CursorPropertiesTest` |
| a commit is a maximum | 2 | `CursorPropertiesTest` |
| a commit speaks only for keys held since | 9 | `GroupsTest` |
| a group's start is set once | 0 | `GroupStateMachineTest` \* |
| … from acknowledged positions | 0 | `FlushingRulesTest` \* |
| a topic made again is read from its beginning; a cursor below the floor expires | 0; 34 | `RetentionTest` |
| **Segments** | | |
| only one boot writes; a majority acknowledges | 174; 107 | `SealingTest` |
| a writer never reopens; nor begins after it has reported an end | 53; 0 | `FencingRulesTest` \* |
| a copy counts once flushed: the writer's; a follower's; one that a seal fills | 53; 65; 0 | `FlushingRulesTest` \* |
| readers see only what is committed | 87 | `FencingRulesTest` |
| a later leader finishes a seal | 158 | `InterruptedSplitMergeTest` |
| a fence is flushed; heeded; kept for a segment never seen | 0; 3; 0 | `FencingRulesTest` |
| a fence stops the writer too; a fill fences | 0; 0 | `FencingRulesTest` \* |
| a seal takes the longest reply; of a majority | 133; 97 | `SealingTest` |
| a damaged copy gives no length | 0 | `DamagedDiskTest` |
| a majority holds all of it before the end is committed | 6 | `FencingRulesTest` |
| **Stored once** | | |
| a writer drops duplicates; a successor inherits the table; no batch overtakes | 71; 179; 5 | `SealingTest` |
| a duplicate waits for its original | 2 | `FlushingRulesTest` \* |
| a producer resends in order: after a break; after an overload | 27; 0 | `ProducerTest`; `OverloadTest` |
| **Groups and fetches** | | |
| the term is checked; the generation is | 170; 262 | `GroupsTest` |
| a failover keeps the members; a group made again counts on | 173; 0 | `GroupsTest` |
| a change of holder is a new generation; it waits for the release | 299; 291 | `GroupStateMachineTest` |
| a batch waits at the gate; every later one too | 236; 111 | `GroupsTest` |
| … and an empty answer | 193 | `GroupsTest` \* |
| a member is served only its own keys | 0 | `FencingRulesTest` \* |
| an active range goes only to the holder of all of it | 0 | `FencingRulesTest` |
| **Disks and healing** | | |
| a failed flush stops the process | 4 | `FailedWriteTest` |
| a read verifies its checksum | 37 | `DamageTest` |
| an empty disk has a new identity; an old one is found out | 80; 26 | `DataDirectoryTest` |
| a sealed segment gets a new replica | 67 of 199 | `ReReplicationTest` |
| … which counts once flushed | 6 | `FlushingRulesTest` \* |
| `underReplicated` counts a copy being filled; a sealed one that is down; an active one; a silent broker | 1; 0; 0; 0 | `UnderReplicationTest` \* |
| a learner catches up before it votes | 0 | `ReconfigurationTest` |
| a replica incarnation is never reused | 0 | `ReplicaSetTest` \* |

† By a write that failed, which was not looked into.

**The seeds missed 27 of the 71**, and a count below about five is luck: on the seeds of 6663648, four of these zeros were 1, 1, 1 and 3.
They miss a rule when another covers for it, when its window is one flush wide, or when no client asks the question. None asks an old leader
about a topic on purpose, deletes a group, or asks for another member's keys.

**Wrong guesses.** Four removals seemed to be caught by one story of reshaping, and three by one of the producer. Both were failing with
nothing removed, so a trial needs that control. And the first story for an old term's proposal passed without the rule: an invariant in
the Raft log did break, but MicroRaft caught it and ended that one replica, leaving the process to run. That has since been mended.

## Damaged and full disks

Fifty-two rules were taken out in turn, at ee3d688. Eight removals were caught by nothing. One of those rules was needless, and is gone.
The other seven, marked *, have a story now, which fails without the rule.

| Rule removed | Caught by |
|---|---|
| a damaged copy gives no length; it mends itself when it is fenced; it reads its own remains* | `DamagedDiskTest` |
| its writer gives up; an active segment is rolled; a sealed one's replica task is put back | `DamagedDiskTest` |
| a copy that no vnode wants is given up, and only such a one | `DamagedDiskTest` |
| a damaged copy is fenced; its remains can be read; they outlive a half-made copy version | `DamageTest` |
| a damaged file stays while anything live is in its holes; a merge that meets one is dropped; the checkpoint marks the file | `DamageTest` |
| a read stops at a hole; a search by time fails if it met one | `DamageTest` |
| a bad page condemns all the copy versions that it may cover | `ScrubTest` |
| the scrub reads blocks, keeps its pace, and begins at a random file | `ScrubTest` |
| it mends the journal, and checks units' bodies, a spare's header and the checkpoint | `ScrubTest` |
| a filler and a source each keep their pace, and a seal's fill does not | `BackfillTest` |
| a full writer*, a writer with full followers, a full follower and a full filler refuse; a stranded writer gives up | `FullDiskClusterTest` |
| a seal may use the headroom; the producer is told why; the reserve is drawn on | `FullDiskClusterTest` |
| a burst counts at once; the margin; the lower bar for rewriting; emptying the journal; the reserve's floors | storage's `FullDiskTest` |
| a sort is tried again*; room is kept for the largest file*; a merge* and a rewrite* must fit | storage's `FullDiskTest` |
| a group that found no room is written again in the same place, and in the same file | `CrashTest` |
| the journal, the spares, a sort and a merge each wait only for room, and stop at any other error | `FailedWriteTest` |
| an idle broker lets its old journal files go* | `SortAndCompactionTest` |

## The minority, and old disks

Each rule was taken out in turn, at d29aba6. Those marked * had no story, or one that passed without them, and have one now.

| Rule removed | Caught in |
|---|---|
| a writer in a minority refuses; a leader refuses; a coordinator neither writes nor expires | `MinorityTest`, each |
| a client says why it found no leader | `MinorityTest` |
| a broker's own probes give cause for a count; brokers are counted by name | `MinorityDetectorTest`, each |
| nothing answers before the disk is cleared; it takes a majority; a majority waits briefly for the rest | `RolledBackDiskTest`, each |
| asking goes on after the start; each witness is asked twice | `RolledBackDiskTest`, each |
| a mark goes ahead of an answer; ahead of a call or a notice * | `RolledBackDiskTest`, each |
| marks are saved; earlier boots' marks are kept; a run that is not cleared tells none | `RolledBackDiskTest`, each |
| a mark is held against the end of its own run | `RolledBackDiskTest`, `DataDirectoryTest` |
| gossip carries the data loop's last flush * | `BrokerStartupTest` |
| a disk that is not cleared does not register * | `BrokerRegistrationTest` |
| the note outlasts the moving of the files | `DataDirectoryTest` |
| an unknown version is no damage; nor is a failed read * | `BrokerStartupTest`, each |
| recovery writes the last group again | `JournalTest` |

# Admitted limits, and what became of each

These are the limits that the documents admitted at 204c6c0b, the promises that had been narrowed, and the suspicions of each review. Numbers in the last column are [bugs](bugs.md).
A row that is **not settled** has no verdict yet, and so no bug's number or marked test.

## Limits

| Row | What | Verdict | Bugs, tests or argument |
|---|---|---|---|
| 1 | A disk loses its last flushed writes, or its journal's end and watermark | fixed | 1: `PowerCutAndDamageTest`, `JournalTailAndWatermarkTest` |
| 2 | A vnode or the root that loses two replicas is never rebuilt | fixed | 43 (`LostVnodeTest`, `StaleSurvivorTest`, `RecoveryLossesTest`, `LostDisksIT.lostVnodes`), also with all three lost; the root is 130. 171, 172 and 181 are fixed |
| 3 | A restored disk serves before it is caught | open | 109. Fixed for copied files and for a volume whose cache file is current (`CopiedDirectoryTest`, `RolledBackRaftEntryTest`), and no id or segment's number is used twice (98, 110, 180). Open for a snapshot of the whole machine (`LateRollbackTest`); replicas then converge (217), and so does the map (230), and deletions are undone (229), and moves that were taken back are repaired (248). Their corners were tried: that of 265 is fixed, and those of 229, 230, 248 and 304 are open, each with a marked test |
| 4 | Such a tail is dropped unreported | fixed | 116, 12, 13, 20: `OrphanedTailTest`, `LateOrphanedTailTest`, `YoungOrphanedTailTest`. Removing a dead holder is the operator's word, and its tail is listed if it returns |
| 5 | A sealed segment with no whole copy stops its keys' readers | fixed | 44: `revive` cuts it and records a gap (`LostSegments`); `SimulationTest` demands `majority_losses` of sealed segments |
| 6 | A full disk frees nothing behind its sorter | fixed | 52: `FullDiskBehindTheSorterTest` |
| 7 | An offline range stops groups, and its topic cannot be deleted | fixed | 45: `OfflineRangeAfterExclusionTest`, `DownFollowerTest`, `UnreadTopicTest` |
| 8 | Frozen replicas acknowledge or deliver after a revival | open | Fixed by 32 (`RevivedPermitTest`) and 148 (`StaleWriterTest`, `LostWriterFenceTest`). 290: nothing can stop suspended brokers that are a quorum by themselves, and were all replaced (`ReplacedMajorityTest`) |
| 9 | In a large cluster, a paused broker of a minority takes records after 5 s | fixed | 75, 76 and 128 |
| 10 | For its first seconds a minority with two replicas takes produces and commits | fixed | 83, at any size: `FreshMinorityTest`, `QuorumOfRowsTest` |
| 11 | A drained broker's removal waits for an operator | fixed | 20: `ClearedTailTest`, `DismissedTailTest` |
| 12 | An unacknowledged tail is listed, and the remedy stores it twice | fixed | 21 and 114: `OrphanedTailTest`, `SuccessorsResendTest` |
| 13 | `CURSOR_EXPIRED` for a cursor that missed nothing | fixed | 29, 30 and 150. If all copies of the segment were gone, the answer is `POSSIBLE_GAP`: `CursorExpiryTest` |
| 14 | Two wrong clocks delete early; a stray clock mistimes records | fixed | 149: `WrongClockTest`; 184: `StrayClockTest` |
| 15 | A raw commit from the future | fixed | 104: `CommittedCursorLimitsTest`, `SignedEndTest`, `HugeCursorTest` |
| 16 | Another's producer name or id | fixed | 85: `ProducerOwnershipTest` |
| 17 | With `consume` on a group, a token can commit for any member | no bug | The right is to the group: the same token may join, be given the keys and commit them, so a secret for each member would take nothing from it. Since 104 it cannot commit beyond the end |
| 18 | One producer uses up a topic's names for a day | fixed | 121, for other owners: `ProducerBudgetTest.anOwnerThatTakesAllTheNames*`. An owner's own 50,000 a day stay, as a bound with a clear refusal; names are not released at close |
| 19 | A named producer's resend after a day is stored twice; later numbers sent first drop earlier ones | fixed / no bug | The second half is bugs 3 and 84 (`SkippedNumbersTest`, `KafkaSequenceGapIT`). The first is the stated term of a name, a day: a resend after it is a new record, and no library retries for over an hour |
| 20 | Kafka: listeners differ in `--kafka-partitions`; a partitioner that ignores keys | fixed / no bug | 137, `LeaderAddressTest`. A partitioner that spreads one key has the producer itself send its records in separate streams, in no order that a broker can know; they are still read in the order of their acknowledgment. 166 is open |
| 21 | A broker that gossip does not reach accepts a revoked token | fixed | 91, 120: `TokenRevocationTest`. What remains is the seconds until a broker knows that it is cut off, or until one that wakes hears a peer, which S7 allows |
| 21 | A revocation confirmed at the moment of a cut | fixed | 152: `TokenRevocationTest` |
| 22 | No quota on stored bytes; brokers' certificates; the audit log | no bug | Groups, members, names, ranges and sealed segments are charged to their owner (121, 145), and a quota bounds a token's rate (S10). Nothing promises a share of the disks, or of one gateway's time: retention bounds a topic, and full disks lose nothing (D8, D9). The threat model trusts brokers |
| 23 | A hostile client behind the same address keeps others out | fixed | 154: `HttpAuthorizerTest`. Clients that share a token and an address still share their places |
| 23 | Floods raise p99; never run with TLS or tokens | no bug | `keel-lab flood --secure`, twice on a busy machine: no broker stopped and no call failed, which is all that S13 promises. p99 rose 3 to 12 times. Floods of requests did fail calls: 153 (`DescriptionFloodTest`), 158 |
| 24 | A group deadlocks after a dropped promotion and a lost disk | fixed | By the joint configurations of bugs 37 to 42; `DroppedPromotionTest.aVnodeServesAgainIfThatLeaderHasLostItsDisk` |
| 25 | A move waits while its newcomer is out of the leader's reach | fixed | 141, `NewcomerOutOfReachTest`. It still waits if no other broker would do |
| 26 | An undecodable or unreadable file, or a failed write, stops the broker | no bug | A stop with the file's name loses nothing (`FailedWriteTest`), and is one broker down. To give the disk up instead would let a decoder's bug or a passing error empty every disk at once (as 81) |
| 27 | A bad root or header condemns a sorted file; the scrub reads the page cache | fixed in part | 159: `DamagedIndexTest`; 160: `ScrubBeneathTheCacheTest`. An index page is still stored once (128 blocks), and a truncation takes both roots; either loses a record only if all three replicas are hit, and storage.md now says what a "place" is |
| 27 | Damage to the journal or checkpoint that a start meets costs the disk | no bug | They hold votes and fences, so going on could break a promise. It counts as one lost disk, its files are kept, and it is rebuilt (`BrokerStartupTest`); two at once are 43 and 130 |
| 28 | No reserve on a compressing file system | fixed | 100: `RealDiskTest.occupiedSpaceCannotBeCompressed` |
| 28 | Metadata that grows on a full disk uses up the reserve | open | 291: `ExhaustedReserveTest.alsoAfterManyRestarts` |
| 28 | A power cut brings back deleted files onto a full disk | no bug | Only the simulator lets files hold more than the device has: 259 |
| 28 | No space at the fsync; a neighbour drains the reserve | no bug | After a failed fsync the file's contents are unknown, so only a stop is safe (`FailedWriteTest`). With no byte left writes wait, and go on with room (`FullDiskTest`, `CrashTest`) |
| 29 | The heap grows for ever with sealed segments | fixed | 145: `HistoryBudgetTest`. Producers are refused first. The storage engine's own 5 MiB a year, and its quiet copies, were not examined |
| 30 | Overload: 1,000 simulated brokers ran out of memory; a very slow disk recovers late | no bug | A queue is bounded in bytes, so it drains in bytes over the disk's speed, and the targets exclude overload. In `VerySlowDiskTest` the sends that fail get `OVERLOADED`, as O9 promises, and none that is refused is stored. The memory was one simulator's heap for all 1,000 brokers, with their clients and disks; that run was not repeated. Disks too slow to keep a leader are 213 |
| 31 | At 400 brokers a zone's loss settles in 14 s | no bug | A zone is not T1's one broker, and T4 gives 15 s. The 14 s, with a stall of 21.5 s, were on saturated machines, which the targets exclude. On 400 simulated brokers [the longest wait is 2.7 s](results/scale/gate-400-zone-loss-after.csv). Real ones have not been run since the fix of 83, which costs CPU |
| 31 | The stampede stalls for 3.7 s | **not settled** | B12 holds: 9 to 12 extra requests for each group, and all are served again in seconds. T1's 2 s have never been met at the full counts, [on 32 cores or on 8](the-three-stories.md). The kill saturated each of those machines, so one machine cannot show whether brokers with CPU to spare would meet them |
| 32 | Python, Node and librdkafka wait 5 to 8 s at a pause or cut | open | Fixed for Python and Node (78), and for Kafka at a cut (125). 78 is open for a frozen listener. A cut just after a heal was 232. Otherwise a peer that has just answered after some delay cannot be told from a dead one within that delay; after 0.4 s the 2 s still hold (`SlowWriterTest`). A reader waits 5 s only if its own path fails, or two brokers at once, and neither is T1's case (`WatcherTest`) |
| 33 | A broker that is slow on the network but never silent keeps its work | fixed | 208: `SlowWriterTest`. With round trips of up to 0.6 s it still keeps it, and every record is acknowledged, within 2.1 s |
| 34 | A side that has just become a bare majority of 200 refuses for 9 to 12 s more | no bug | P3's 1 s was promised among a dozen brokers. This is the end of worse trouble, for which T4 allows 15 s, and a refusal is no wrong answer (`MinorityDetectorTest.aBareMajorityOfALargeClusterIsNotLeftInAMinorityByABadSample`) |
| 35 | A commit is unknown where it could be decided | no bug | Unknown is never wrong (`CommitCoverageTest`). A position in an offline range is now proven by its writer's signed end (`SignedEndTest`), but for a member that has changed gateways, which is refused |
| 36 | 8.5 s to reach a new coordinator | no bug | The 10 s run from the last answered heartbeat, which may be 2 s before the failover. Expiry is fenced and gives no wrong answer (`SessionTimeoutTest`) |
| 37 | Init: a restart gives up the protection; a founder that dies midway blocks it; sets that never met | fixed | 140 (the mark is on disk) and 97, `ClusterInitializerTest`. A founder that is gone for good still blocks init, as it must, since it may have formed a cluster; the refusal now gives the way out, which a test follows. Sets that share no seed are two clusters |
| 38 | A lost zone's copies are not rebuilt; two zones are no safer than one; a drain waits while a zone is down | no bug | A third copy in one of the two other zones would not outlive that zone's loss any better, and no three replicas in two zones keep a majority through the loss of either. Nothing is lost, and status says what to do: `LostDisksIT.aLostZone`, `DrainWhileZoneIsDownTest` |
| 39 | A forgotten disk keeps copies for ever | fixed | 20 and the audit of copies: `SurplusCopyTest` |

## Where the documents promised less than the brief

The ids are those of [the list of promises](../checks/promises.md).

| Id | What | Verdict | Bugs, tests or argument |
|---|---|---|---|
| W1 | For its first seconds a minority with two replicas takes produces and commits | fixed | 83, at any size: `FreshMinorityTest`, `QuorumOfRowsTest` |
| W2 | A commit just after a cut may be unknown | no bug | Its entry may have reached a majority, so no coordinator could truthfully refuse it. A stale one has no effect |
| W3 | A fetch under way may bring earlier records | no bug | It began under a valid token, and is ordered before the change. No broker can recall what it has sent; its commit is fenced (`PermitTest`, `PausedCoordinatorTest`) |
| W4 | One restored disk loses acknowledged records | open | As rows 1, 3 and 4: 109, for a snapshot of the whole machine |
| W5 | Frozen replicas after a revival | fixed | As row 8 |
| W6 | False expiry, and wrong clocks | fixed | As rows 13 and 14: 149 and 150 |
| W7 | A record can be delivered twice | no bug | The brief demands redelivery of all that follows the committed cursor. Only one member's commit covers a record (`CommitCoverageTest`) |
| W8 | Settling within seconds is only a target, for one broker | fixed in part | The storm during a cut is 191. A zone's loss is row 31, whose stampede is not settled. The rest is row 32 |
| W9 | A lost broker's return disturbs members; other clients wait 5 to 8 s | open | As row 32. The late leaderships are no bug: see "A return is over in 5 s" |
| W10 | A false orphaned tail after a lost broker returns | fixed | 21: `OrphanedTailTest.norIfAPeerIsLostBeforeTheAudit` |
| W11 | A tenth of the brief's rate was run; the flood test does not pass | no bug | Both are speed. In `flood --secure` no broker stopped and no call failed; it misses only its target for p99 |
| W12 | A cursor from the future | fixed | 104, and 200 for the unacknowledged tail of an offline range |
| W13 | A Raft group that has lost its majority is not rebuilt; two zones do not survive one's loss | fixed | 43 and 130: `keel cluster recover`. With two zones no placement of three replicas keeps a majority in each, so that loss needs the command, and gives up what only the lost zone had. Not run with zones |

## Promises that had been narrowed

| What | Verdict | Bugs, tests or argument |
|---|---|---|
| Two lost replicas take only their keys offline | fixed | Row 7 |
| A minority refuses within 5 s at any size | fixed | Row 9 |
| 2 s, even after a late answer | fixed in part | It holds after a delay of 0.4 s (row 32), and just after a heal (232). After a longer delay, a dead peer cannot be told from one that is as slow again |
| 15 s with no operator | fixed | W10 |
| 2 s for every client | open | 78 |
| The targets hold at any size | **not settled** | On 400 simulated brokers they do: [a pause of four](results/scale/gate-400-pause-after.csv) stalls for 1.3 s, and their return for 0.3 s. That has a tenth of the brief's topics and groups, and no collector, compiler or kernel. For the full counts, row 31 |
| A slow member holds up no keys | no bug | Only those that it must release wait, since two members may not hold a key (14) |
| A round trip that jumps to 400 ms causes a failover | no bug | Until the answer comes, that is what a dead peer looks like. A failover gives no wrong answer |
| A return is over in 5 s | no bug | T2 promises that every call is served within 5 s, and not that leaderships have stopped moving. A lost broker's late ones hold no delivery or commit up for a second (`ReturnOfALostBrokerTest`) |
| Whatever the clocks do | fixed | Row 14. If most clocks are wrong, nothing can tell the time |
| No cursor is falsely expired | fixed | 150 |
| One damaged disk is survived | fixed | Row 1 |
| A member may be silent for 10 s | no bug | Row 36 |
| Old cursors are unknown; raw frames are trusted | fixed | Rows 35 and 15 |
| A dead broker's tails are not checked | fixed | Row 4 |
| Leaderships are within one of each other | fixed | 187 |
| Ready means that every vnode has a leader | no bug | Promise A8 is about the broker. If one leaderless vnode made every broker unready, a load balancer would turn away the clients of all the others. `cluster status --wait` is the check of the whole cluster |
| A seed that fails gets a test | fixed | [The rule](../docs/simulation.md) is restored |

## Stalls that were never explained

Nine were listed. The orphaned tails after a lost broker's return are fixed (20, 21), and `ManyStreamsIT` now retries a timeout, which is a legal answer. Seven are **not settled**: 12 s in [an upgrade](feature-level.md),
two [at 100 brokers](failure-detector.md), 32 s in [the three stories](the-three-stories.md), 1 s [after a return](replacing-a-follower.md), two calls [in `chaos`](chaos-within-the-promise.md), and one wait of `CrashIT`.

## Suspicions

| What | Verdict | Bugs, tests or argument |
|---|---|---|
| A stranger with a roster entry's id and address is taken for its replacement disk | no bug | An empty directory under an id and address that are still on the roster is the documented way to replace a disk (operations, "A lost disk"). The seeds cannot tell the two apart: replacements for all the seeds also name only each other. It ends when the old broker is removed or leaves the roster (`ReusedAddressTest`). Argued, not run |
| Two clusters if the shared seed restarts just after an init | fixed | 140. `ClusterInitializerTest.norDoesTheRestartOfTheOneSeedThatTwoSetsShare`, which fails in 25 of 25 seeds without the saved mark |
| A removed broker rejoins if its start, removal and heal fall within 10 s | fixed | 82. Shown in 6.7 s. `RemovedWhileAwayTest.soDoesOneThatHadStartedOnlyJustBeforeItsRemoval`. By reading, it remains if a peer also restarts within those 10 s, after the removal |
| Batches at the `Gate` slow other readers' catching up | no bug | By reading, not run: they do hold the 32 MiB, but each only until `GateTimings`' timeout ends its stream, and connections are served in turn. It is latency in a failover |
| A poll's outdated failure | fixed | 94 |
| A commit refused during a leave | fixed | 95 |
| A late copy of a join | fixed | 25 |
| The resend of a bare release | fixed | 96 |
| A lag that stays above zero | fixed | 105: `CommittedCursorLimitsTest` |
| Python's and Node's `commit` is false for records that will not come again | fixed | 135, `test_progress.py`, `progress.test.js` |
| Python's and Node's members after a suspension | fixed | 134, the same files |
| `SharedProducer` reorders after 50,000 names | fixed | 136, `SharedProducerTest` |
| A join resent through another broker leaves a member for 10 s | no bug (by reading) | No answer is wrong. The first copy is a member that sends no heartbeats, whose keys are reassigned within the promised 12 s |
| Python's `flush` raises `refused` though other records were stored | no bug (by reading) | It is documented to raise one record's failure, and that outcome is true of that record; each record's future has its own |
| `rosterChanged` is ignored during a count | fixed | 144, `ShrinkingRosterTest` |
| Token calls and `splitVnode` find the root by a cached view | fixed | 142, `RootRecoveryOfLateOrdersTest` |
| A broker that is dropped while down, with a drain in its map, stays out at its next start | no bug | No longer so since the fix of 82: `BrokerRegistration` does not look at the saved drain, and the root decides by the epoch at which the boot began (by reading) |
| A change of leader restarts a snapshot's transfer | no bug | It needs one leader for the time of a transfer, as Raft needs one for any progress; `LongSnapshotTest.itArrivesThoughItsLeaderFailsMidway` |
| The last broker of a mistyped third zone cannot be removed | no bug | It cannot be told from the last broker of a real zone. The refusal gives the remedy, which `StrayZoneTest.theOnlyBrokerOfAMistypedThirdZoneIsRemovedAsTheRefusalSays` follows |
| A fresh broker says "There is no cluster yet" | fixed | 143, `ClusterInitializerTest` |
| Bug 117's broker may wait instead of stopping in a large cluster | no bug | It stops with 12 of 40 down (`RestoreOfALargeClusterTest.itStopsThoughManyOthersAreStillDown`). It waits only while the absent could outnumber those that are behind, and serves nothing meanwhile |
| Three brokers accept 4,096 vnodes, and cannot carry them | fixed | Each leader searched the ring at every tick, and idle control loops took 90% of a core. They now take 53%, and [a kill stalls clients for 1.8 s](results/scale/many-vnodes.txt), against 0.8 s with 1,024 vnodes. It is a cost, so no test shows it |
| A dialling broker does not check that its peer is a broker | fixed | 87 |
| Splits copy a table of 100,000 producers | fixed | 36 (`ProducerBudgetTest`) |
| One more stream for each connection of a full broker | fixed | 89 |
| A record with 200,000 headers | fixed | 90 |
| One tenant uses up a gateway's members | fixed | 121: `RunawayMemberTest`, `GroupOwnershipTest` |
| Other users can read the data directory | fixed | 88 |
| A kept location, signed with a replaced bootstrap token's key | fixed | 156: `BootstrapReplacementTest` |
| Limits ignore the heap; 16 KiB for each of 100,000 connections | fixed | 155: `BusyServerTest`, `PipelinedRequestsTest`. The budgets for replication and delivery still assume the default heap |
| A deletion revives a range without `--accept-loss` | fixed | 86: `OfflineRangeTest.aDeletionThatHasGivenUpRecordsIsFinishedThoughItsCallerAndItsLeaderDie` |
| Damage in a copy loses its tail | fixed | 11, 115: `DamagedOrphanHolderTest` |
| An old failure cuts short the minute before a floor is assumed | fixed | 177: `CursorExpiryTest` |
| `RemovedDiskCleanup` counts days by one clock | no bug | Since 12 it leaves possible tails (`LateOrphanedTailTest`), and spares a disk that is still needed. An early run drops only deletion tasks, which the audit of copies makes up for (`SurplusCopyTest`). By reading |
| The scrub of small files reads the page cache | fixed | 160: `ScrubBeneathTheCacheTest`, `DataDirectoryTest` |
| A journal file has no upper size | fixed | 161: `JournalReplayTest`. It may still grow, but is replayed 4 MiB at a time |
| A seek steps over damage if its copy is deleted | fixed | 162: `DamageTest.norIfTheCopyIsDeletedMeanwhile` |
| A damaged file outlives its repair | no bug | It errs towards keeping a file, and ends at the scrub's next pass, which cannot be switched off, or when the quiet copy is deleted. By reading |
| A small deletion frees nothing | fixed | 99, 118: `FullDiskTest` |
| The second check's orphaned tails | fixed | 20, 21: `ClearedTailTest`, `OrphanedTailTest.norIfAPeerIsLostBeforeTheAudit`; a listed tail now fails a simulated run |
| One fast clock expels healthy members | no bug | A timeout can only be measured by some clock. The expelled member is fenced and joins again, so no answer is wrong (`MemberPromisesTest`) |
| An unmounted directory that was once on the roster is not empty | fixed | 176: `UnmountedVolumesTest.evenIfEachHasRunWithoutItsVolumeBefore` |
| `cluster status` does not call a stopping broker a problem; no alert covers a leaderless root | no bug | No document promises either. The status counts a root that does not answer in `underReplicated` |
| Planning may stall the root's leader at 400 brokers | fixed | 190: `PlanningAtScaleTest` |
| A cut of two brokers drew 100,000 look-ups a second from 19,000 groups | fixed | 191: `RetriesDuringACutTest`. The commit that never ended was a mistake of the scoring |
| Some partial cuts, such as a dead broker and one cut link, stall produces for as long as they last | fixed | 202: `CutLinksTest`. A vnode of which no two replicas reach each other still waits, since it has no majority |
| The gateways at the two ends of a cut link stall | fixed | 280: `GatewayAtACutLinkTest`, `GatewayTunnelTest` |
| With every disk full and 1,500 topics failing over, reads timed out for 50 s | fixed | 183: `FullClusterStallTest` |
| Random runs of a vnode's recovery lacked records | open | Of about 500, two had lost every replica of a segment, one of them silently (171, since fixed). In four, a fresh minority had acknowledged records (83), and was then given up |
| After a recovery commits may move back, an empty topic or settings be lost, and a deletion be undone | no bug | Every promise is for one bad disk at a time, and B1 for a surviving majority. An entry that only the two lost replicas had leaves the survivor as if it had never been made, so nothing can bring it back. The vnode answers nothing until an operator has been shown these losses, and has accepted them |
| A recovery chains a whole topic in one turn of the control loop | fixed | 199: `SegmentChainTest` |
| A recovery holds one topic's copies in the leader's heap | no bug | About 1.2 KB for each segment, so 1 GB for a topic of 100 TB in segments of the default size. A larger one needs a larger heap on the vnode's brokers |
| Kafka's Java producer can have over five batches unacknowledged after a change of leader | fixed | 193: `IdempotentProduceTest` |
| KafkaJS can mislabel its connection to the leader, and then fails its sends until it is replaced | open | 327: `KafkaJsFailoverTest`. It no longer loses them (293), and a change of the roster alone no longer causes it (316) |
| On a very busy machine, clients waited 2.2 to 8 s at one broker's failure | **not settled** | Some are 78 and 232. In [one traced run](results/outside-checks.md) busy threads waited five times as long for a core as they ran, and about 1 s of the worst wait stayed unexplained. At e1d4b1fd, 20 more misses of up to 21 s, and one wait of 5.9 s at a return, were not traced |
| `ChaosIT` twice never began its faults | **not settled** | Probably the test's fault. Before them it waited until both groups had billed one whole sweep of records. But its members take 15 to 20 s over some batches, and one topic keeps 8 s. That wait now takes any billed record of this topic, which a second reader accepted, though it is looser; the checks after the faults are unchanged. A shorter wait was traced, and those two were not. No other test has such a topic |
| `OverloadTest`'s two cases of disks that cannot keep up fail on about one other seed in ten | fixed | 207 |
| Seed 3002715 of `simulate` fails at 4b158c97 | fixed | A fault of the harness. A broker rightly stopped at an injected failure of fsync, in a restart of its own. That now counts as a crash, which only such a failure excuses: `FailedRestartTest` |
| `DamageTest` no longer demands that a read notices a flipped header or root | fixed | It does again, for every byte that the file had before 159 |
| After a late rollback took back a split, a witness gave up a child vnode's only state, and a topic had no leader for 40 s | fixed | 240 |

## The simulator's excuses

| What | Verdict | Bugs, tests or argument |
|---|---|---|
| It skipped Raft groups, sealed segments and a survivor that is behind | fixed | `MajorityLoss` now loses two disks of an active or sealed segment, with the survivor behind or not; `RaftRecovery` recovers the root and vnodes (bugs 43, 130), with survivors in sync only. Every audited record and cursor is read again afterwards |
| A journal was never damaged while its broker was down | fixed | Bug 1. Counted as `journal_damaged_while_down` and `journal_tail_lost_at_power_cut`, which `SimulationTest` demands |
| A disk was full for 10 s at most, and only an idle cluster was filled | fixed | Bugs 52, 138, 157. Up to 120 s, ENOSPC at any write, and `FullClusterCheck` under load. `SealOnFullDisksTest`, `RefusedWritesTest` |
| Joins and leaves were never repeated | fixed | Bug 25. Any request that was ok may be repeated; `join_repeated`, `leave_repeated` and `topic_change_repeated` are demanded |
| Nothing looked at the tails that are left | fixed | Bugs 20, 21. A listed tail fails the run: after the audit, the last power cut and a zone's loss |
| No deadline during a fault of a disk or clock; repair had 5 minutes | fixed | 15 s beside any fault of one broker (`ProgressPromisesTest`), and 40 s for repair, which found bug 157 |
| A record could be missing if retention could have taken it by the audit | fixed | Judged at the time retention was switched off (`RetentionPromisesTest`) |
| Any wrong clock excused a contradicted timestamp | no bug | Narrowed to a broker's clock (`StartsTest`). Timestamps are promised only with right clocks; docs/checking.md says why |
| Any wrong clock excused a healthy member's expulsion | no bug | Narrowed to a wrong rate of a broker's clock (`MemberPromisesTest`): a timeout has only the coordinator's clock, and the member is fenced. In docs/checking.md |
| Not judged if a far broker had any fault 5 s before the cut | fixed | Narrowed to one that lost its disk, or was away for 5 s in all, and so may be off the roster (`MinorityPromisesTest`) |
| A library member's expulsion is not judged if its topic may have been deleted | no bug | The library leaves and rejoins by itself then, which a history does not show. Its fetches and commits are judged. In docs/checking.md |
| Outcomes of splits, merges and settings were never judged | fixed | `RandomTopicChanges`, on a topic without traffic: an ok change is there, a refused one is not, none is made twice. Extra merges are judged only until Keel may merge by itself (45 s) |
| No partition during a removal, new broker during a partition, or lost broker during a drain; no last power cut, read error or large storage; short faults; few large clusters | fixed | All are made and counted; `--min-brokers`. Found bugs 138 and 146. Left, with reasons in docs/simulation.md: one damaged disk at a time, a rollback only when quiet (bug 109), no gateways, TLS or upgrades |
| A split of a merged range; an invariant that MicroRaft swallowed | fixed | `ResentAdminCallsTest.aSplitThatAMergeOvertookHasNoEffectUntilItIsMadeAgain`, `BrokenInvariantTest` |

# Testing the Raft core

**Problem.** MicroRaft's 32 patches each recorded a failure, and most had no test but a fuzzer that was written for that library. A new core could bring any of them back.

**Choice.** Both scripts and a fuzzer, in `raft/src/test`. The mutations below show that neither is enough: the fuzzer misses races that a script of ten lines reaches, and a script checks only what someone thought of.

## What each patch added

| Patch | Test |
|---|---|
| 01 | `VoterChangeTest.twoOfFourVotersNeitherCommitNorRead` |
| 02 | `VoterChangeTest.aReplicaThatIsNoVoterNeverStands` |
| 03 | `ElectionTest.theLongerLogWinsThoughItsTermIsLower` |
| 04 | `TransferTest.noMemberChangesDuringATransfer`, `aTransferToASilentVoterEnds` |
| 05 | `ReplicationTest.aBrokenInvariantReachesTheHost` |
| 06 | `ElectionTest.aSilentLeaderIsReplacedWithinASecond` |
| 07 | `ElectionTest.theSameRandomNumbersGiveTheSameMessages` |
| 08 | `ElectionTest.manyReconnectionsLeaveOneElectionTimer`, `aCandidateThatIsCutOffRaisesItsTermNoFurther` |
| 09 | `ElectionTest.aSuspicionThatAMajoritySharesElectsALeaderAtOnce`, `oneWrongSuspicionDeposesNobody`; `ReplicationTest.aFollowerThatReconnectsCatchesUpWithoutAHeartbeat` |
| 10 | `ReplicationTest.aNewLeaderFindsAFollowerThatIsFarBehindInOneRoundTrip`; `SnapshotTest.aFollowerAnswersTheOfferOfASnapshotThatItHasPassed` |
| 11 | `ReadIndexTest.anEntryThatIsProposedDuringARoundWaitsForNoHeartbeat` |
| 12 | `ReadIndexTest.aRoundWaitsForNoDisk` |
| 13 | `ReplicationTest.aSilentFollowerIsSentOnlyHeartbeats` |
| 14 | `SnapshotTest.aFollowerCatchesUpAfterTwoSnapshotsInQuickSuccession` |
| 15 | `SnapshotTest.eachChunkCrossesASlowLinkOnce` |
| 16 | None: it removed a semicolon |
| 17 | `SnapshotTest.aFollowerThatHasGivenUpOnItsLeaderTakesALateChunk` |
| 18 | `SnapshotTest.partOfADeposedLeadersSnapshotDoesNotHoldUpTheNextLeadersOlderOne`. Followers no longer send chunks |
| 19 | `VoterChangeTest.aLearnerKeepsNoLeaderInOffice` |
| 20 | `TransferTest.aTransferEndsWithItsTerm` |
| 21 | `ReplicationTest.theRefusalOfItsOwnRequestOfAnOldTermDoesNotSetALeaderBack` |
| 22 | `SnapshotTest.aCandidateTakesASnapshotAndKeepsItsVote` |
| 23 | `VoterChangeTest.theTwoVotersThatStayAreAQuorumThroughoutASwap` |
| 24 | `VoterChangeTest.aLearnerIsSentOnlyCommittedEntries`, `aSnapshotSparesTheEntriesThatALearnerStillNeeds` |
| 25 | `ReplicationTest.thousandsOfElectionsThatCommitNothingLeaveRoomInTheLog` |
| 26 | `ElectionTest.aNewLeaderCommitsThoughARoundTripOutlastsTheLeaderTimeout` |
| 27 | `ReplicationTest.aBatchCrossesASlowLinkOnce`, `aBatchIsSentAgainOnceAHeartbeatShowsThatItWasLost` |
| 28 | `SnapshotTest.aTransferEndsThoughTheLeaderTakesSnapshotsFaster` |
| 29 | `SeededGroupTest.anEmptyReplicaVotesAndThenInstallsASnapshotOfAnyIndex` |
| 30 | The restart rule replaces the limit on commits: `RestartRuleTest.aRestoredVoterAndALaggingOneWaitForTheThirdAndLoseNothing` |
| 31 | `ReplicationTest.aFollowerAcknowledgesOnlyWhatItsLeaderHasSent` |
| 32 | `ElectionTest.aVoteCountsHoweverLateASlowDiskSendsIt`, `aPreVoteForOneTermDoesNotCountTowardTheNext` |

The traces of [the model's mutants](restart-rule-model.md) are in `RestartRuleTest`, `FiveVotersTest`, `VoterChangeTest`, `SnapshotTest`, `SeededGroupTest`, `ReadIndexTest` and `EmptyDiskTest`.
Five clauses are the host's, so these scripts can show at most the core's half: no trust in a shutdown marker, incarnations, the seed's tenures, seeding once, and never counting a removed replica as empty.

## Faults put in on purpose

| Mutation of the core | Scripts that fail, of 70 | Seeds that fail, of 1,000 |
|---|---|---|
| Any majority is a quorum | 14 | 204 |
| All voters together are no quorum | 7 | 690 |
| A tenure counts once the counter's log names it | 4 | 3 |
| A tenure counts though the counter's log names another | 1 | 15 |
| An uncommitted entry admits | 4 | 1 |
| A restart forgets the admission | 1 | 419 |
| A joint quorum is one of the old voters | 1 | 58 |
| An empty disk causes no jump | 4 | 6 |
| A read takes the round before its own | 5 | 45 |
| An entry counts before it is flushed | 2 | 1 |
| A sitting leader counts an empty disk | 1 | 0 |
| A snapshot has the latest configuration | 1 | 0 |
| A learner is sent uncommitted entries | 2 | 0 |
| A vote is given to a disk, and not a tenure | 1 | 0 |
| A candidate counts a vote for its earlier tenure | 1 | 0 |
| A new tenure keeps the last one's match index | 1 | 0 |
| An entry of an earlier term commits by being counted | 1 | 0 |

The last was at first caught by nothing, and got its script. With 8,000 seeds, an earlier version of the fuzzer caught the sitting leader and the snapshot once each, and none of the last four.

## What they found

- **A learner may have applied entries that an accepted loss takes away**, since it does not vote. The first core then broke an invariant, in 27 of 47,144 seeds. Such a replica now starts again empty (`RaftNode.isObsolete`).
  Having it stay silent until the leader's next snapshot was tried too. It failed 2 of 8,702 seeds: the silent learner was promoted, and the group never committed again.
- **The first fix missed a leader whose log is longer, but of an earlier term.** 45,844 seeds did not reach that. It was found by reading, and has a script.

Four failures were the fuzzer's own.

- It gave an applied entry to the history of its replica's term. But a leader whose term has jumped also passes on commits from before the jump. Now leaders alone make histories, and a follower's state must be one that a leader has committed.
- It demanded progress without a zone while a replica was about to begin a tenure: an uncommitted entry named a later one, from before its restore.
- It demanded progress after an accepted loss that included a voter's removal. That voter has deleted its log, so the survivors' configuration has no majority left, and needs a recovery.
- It promoted a learner whose removal an accepted loss had taken back, and which had deleted its log (1 of 101,025 seeds). Keel promotes only a learner that has caught up.

## A run of half an hour that failed

At 48463ddd, 7 of 280,121 seeds failed. The run began at seed 513770922000000, and the table has the last six digits. None lost an entry with one bad disk.

| Seeds | Breach | Cause | Mended in |
|---|---|---|---|
| 119746 | no progress without a zone | A disk joined again, and was sent a snapshot that admitted its former replica. It took that for its own admission, which was never committed. No quorum counted it, since no log named it | the core: `RaftConfiguration.tenureOf` goes by the incarnation |
| 205302, 227458 | no progress after an accepted loss | A learner was the last holder of lost entries. It could not stand, and refused the one candidate, whose log had an uncommitted promotion of it | the core: `Election.acceptsLog` |
| 112929, 164555, 260370 | two committed histories | Two restored disks ran in one configuration | the fuzzer's faults |
| 238301 | no progress after an accepted loss | The loss included the removal of two voters. They led a little longer, removed both bad disks, and then deleted their logs | the fuzzer's demand |

**A learner's vote.** A learner that counts a voter as empty no longer compares logs. A candidate that asks it with an older log is in a joint configuration, whose old voters still compare.
The condition keeps the refusal wherever nobody has accepted a loss. This is argued, scripted and fuzzed, but the model does not have it.

**Two restored disks.** The fuzzer took a restored disk to be healed once its removal was committed, and then restored another to before that move. But a removed replica votes until it deletes its log.
In two seeds the pair and a lagging voter were all the old voters, and in the third both had stale proofs. Each of them sees what it would after a power cut or a kill before the move, where it must go on, so no rule of the core can refuse.
A restored disk is now bad until it is admitted or its log is deleted, which is at most 3 s later than before. The referee is unchanged. [The limit](own-raft-core.md#limits) is real, though.

**A lost removal** was a known limit, which the fuzzer recognized only while both bad disks were members. It now also does when the latest committed configuration names a removed voter, and has no majority that still has a log.

## The second half hour

At d599c296, 1 of 323,774 seeds from 256842567000000 failed, and only on progress: 256842567080175, "a write commits without a zone".
The fuzzer took a zone away once every member looked admitted. A delayed pre-vote then named a tenure that a restore had taken back, so that member began a new one, and the group waited for the zone. Nothing was lost.

It is not mended. `Trial.staysAdmitted` looks at logs, and would have to look at the messages in flight too.

# A Raft core of Keel's own, with the restart rule

**Problem.** A replica on a restored disk voted as if it had forgotten nothing. With the only other holder of an entry away, that elected a leader which lacked the entry
([109](bugs/109-rollback-without-a-witness.md)). Keel repaired such forks afterwards, with witnesses of each commit, gaps in terms, and audits of splits and moves. Two cases had no repair
([230](bugs/230-map-taken-back.md), [248](bugs/248-move-taken-back.md)), and none brought the lost entries back.

The cure is to wait: **a quorum is a majority of admitted tenures, or else every voter.** `RaftQuorum` has the argument. It changes how pre-votes, votes, commits, ReadIndex rounds and a
leader's own check are counted, what a vote is given to, and what each message and configuration holds.

## Options

| | For | Against |
|---|---|---|
| More patches to [MicroRaft](raft-library.md). Not built | little new code | 32 patches already changed a library of 17,500 lines, 18 of them one class. About 1,700 lines adapted it, or steered it by holding and dropping messages. Its terms have 31 bits, and a jump needs room |
| **A pure core, as etcd's is** | the rule, slow disks and slow links are in the design; it can be scripted and fuzzed with no host | new code for snapshots and changes of voters, where Raft's bugs usually are |

The core has about 2,570 lines. `broker.raft` went from 4,470 lines to 2,470, and the patches, `VoterAudit`, `VoterRepair`, `TermGaps` and `TermBlocks` are gone. The host's tests used nothing
of MicroRaft, so they judged the new core as they were: 223 of 225 passed at the first run.

It was not built for speed. With three brokers on one busy machine and 1,000 idle vnodes, each control loop took 14.4 to 15.6% of a core before, and 12.2 to 13.7% after (one run of 20 s each).
Each group still sends its own heartbeats.

## Decisions

- **An admission is a configuration entry**, which a leader appends as soon as it hears a new tenure. So truncation and snapshots treat admissions as they treat voters. It changes no voter, and need not wait for an earlier change to commit.
- **A replica stores that it is admitted.** It learns that from the commit index, which a restart forgets. With one of three brokers gone, a killed replica would find no leader to tell it again.
- **A follower's answers never wait for its disk.** Each says how much is flushed. That replaces the held acknowledgments, and the empty ones that were sent ahead of them.
- **No timer resends entries or chunks.** Up to eight batches and 1 MiB are in flight, and the answer to a heartbeat behind them shows a loss.
- **A learner is promoted only once it is admitted**, or a zone's loss during a move would wait.
- **A split's command carries the admissions of its proposer.** Those tenures began before the child existed, so none has lost a write of it. The parent's admissions when the child is seeded would not do:
  a restored replica is admitted by the parent, seeds the child again, and would count there with an empty log. A replica that has missed the seed knows no voters, and cannot stand.
- **A recovery's survivor does not admit itself**, for the same reason: a copy of its disk from before would force the voters again.
- **Only an election may begin to count an empty disk, and it is held in a far later term**, the next multiple of 2^31. A sitting leader may have been deposed by votes that are now forgotten.
  The jump is in the terms, and not in a flag on the leader, since that leader may die before it has jumped the counters. Every later leader sees it, and commits `SkipCounters` or `SkipEpochs` first.
  The jump is measured from the log's last term, so failed elections do not repeat it. A recovery goes to the next multiple of 2^40.
- **Stored logs need no migration.** Terms were already variable-length integers, and absent tenures read as the first.

## Wrong guesses

- *Two followers' flushes may commit without the leader's.* That is safe, and was the cause of the two failed tests: Keel has always answered only after the leader's own flush. It still does, and a leader with a stuck disk steps down.
- *With no forks, no replica ever has to give up applied entries.* A learner takes no part in the election that accepts a loss, and may have applied what was lost. It now empties itself, but only for a leader whose
  term has jumped. Any other contradiction stops the broker, with its log intact.
- *After a jump, a group's members must be dropped, as in a recovery.* One wiped disk and a power cut cause a jump with no operator and no loss, and the simulator's checker found live members refused. They now keep their places.

## Limits

Each needs two bad disks in one group at once, and so an accepted loss.

- The lost entries may include a voter's removal. The survivors then need a voter that has deleted its log, and only `keel cluster recover` helps.
- If a replica is lost during a move, and another is then restored to before that move, two elections can jump to the same term.
- If the root loses a split that the parent has made, and every broker that has that map is away when the root goes on, the child's names have no leader. This is argued, and has no test.

One more needs two restored disks, and no operator. A restored replica that a move has removed stays bad until its broker has the map that ends the move, and deletes the log. If a second disk is restored to before
that move meanwhile, the two can revive the old voters, and lose what was committed since. So `underReplicated` is not 0 until each serving broker has the map that ends the move ([bug 411](bugs/411-removed-replica-with-an-old-map.md)).

# A model of the restart rule

**Problem.** The rule (a quorum is a majority of admitted tenures, or else every replica) had been searched only for a segment, and for a Raft group with fixed voters.
Keel also changes voters, splits vnodes, sends snapshots, reads by ReadIndex, and lets a lost disk count as empty. Each is another way for a replica to come to count.

**Choice.** [One model](../checks/model/README.md) of a group, with a switch for each of these. A model for each would be shorter, but could not combine them, and the one surprise below needs three at once.
With the switches off it finds exactly as many states as the first model did, in all eight searches that were run on both. So the extension changed nothing that had been checked.

## Results

No search finds two leaders in a term, a leader without a committed entry, two committed histories or a stale read. Where a loss is accepted, entries go only with a jump of the term.
Unless a row says otherwise, it has three voters, two terms, two entries (three in a move), and one disk that is restored once. [The output](results/restart-model.txt) has all 30 searches, and each mutant's trace.

| Search | States |
|---|---|
| A segment: two records, any number of restarts | 1,556,087 |
| Each voter restarts | 851,232 |
| A stale proof | 697,516 |
| Two disks restored in turn | 262,994 |
| Five voters, two candidates | 51,424 |
| A swap, with a follower, the leader, the old voter or the new voter restored | 144,418; 166,785; 148,407; 122,901 |
| A swap, with four entries, snapshots and reads | 2,686,150 |
| A swap, with a stale proof | 2,700,583 |
| A swap, with an empty disk; and beside an old one | 306,967; 401,812 |
| From three voters to five; and back | 359,010; 997,571 |
| A split's child; with a stale proof; with snapshots | 17,920; 150,116; 68,327 |
| Reads and snapshots, with a stale proof | 174,539 |
| An empty disk beside an old one, with reads | 168,529 |

## The new clauses

All 24 mutants break. These 14 are new. A leads, and in a swap D replaces C.

| Clause | Without it |
|---|---|
| The rule holds for a joint configuration's old voters | B votes for C, is restored, and helps A to commit the joint entry. C leads without it |
| And for its new voters | A and D commit the move's end. D is restored, and votes for B, which lacks it |
| Voters change one committed step at a time | A and D commit under the new voters, while C elects B under the old |
| A leader commits in its own term before it changes voters | A logs the move's end, B commits its undoing with C, and D elects A |
| A replica that has deleted its log never answers again | C is removed, and votes with an empty log for B, which missed the move. No disk has gone back |
| A snapshot has the voters and tenures of its own index | It admits B by an uncommitted entry, and B's forgotten vote elects C |
| A child's seed has the tenures of the split's entry | B is restored and admitted by the parent. It starts the child afresh, and votes twice in a term |
| A replica that has the child's log, or only a vote, keeps it | The same, with no restore |
| A read round counts only admitted tenures | B forgets the later term, and confirms A's read |
| A read round counts only its own answers | A reads on answers from before it was deposed |
| An election that needs an empty disk jumps the term | An entry is lost, and nothing shows it |
| A leader counts an empty disk only if its election did | A was deposed by C and B. C is lost and B restored, and A commits in its old term |
| A majority really answers | C leads alone |
| A removed replica never counts as empty | A is restored to before the move. With B, which missed it, and the retired C, it revives the old voters |

## A limit that it found

During a swap, A is lost. D and B elect D, in a term that has jumped. Then B is restored to before the move. C has missed the whole move, so it asks only B, and jumps **to the same term**.
That term has two leaders, and the second loss has no jump of its own. It takes two bad disks in one set, which no promise covers, and C's map must still name A. With fixed voters the search finds no such case, since
the intact survivor takes part in every election. To close it, an election that needs an empty disk would have to ask the move's newcomer, of which the candidate's log knows nothing. The model keeps the case, and demands that it breaks.

## A wrong guess

A snapshot with the *voters* of the log's last entry was expected to break, by itself. It did not, within two terms and three entries. In the model the next entry puts the voters right, so the clause is tested only together with the tenures.

## Left out

A request and its answer are one step, apart from one append that outlives its leader. A write is durable at once. There are no pre-votes, transfers or pipelines, and at most one move and one jump.
A split's parent is taken to be sound, and the map is not modelled: every replica knows at once that a disk is empty or removed. Nothing is applied, so the model cannot see a learner that has applied a lost entry.
[The fuzzer](testing-the-raft-core.md) has all of these but the parent and the map.

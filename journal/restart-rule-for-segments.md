# The restart rule for segments

**Problem.** A restored follower and a lagging one could seal a segment below its acknowledged records ([bug 109](bugs/109-rollback-without-a-witness.md)). A vnode also counted sealed copies that a disk no longer had ([229](bugs/229-retention-taken-back.md)).
[The model](restart-rule-model.md) gave the rule, and [the continuity proof](continuity-proof.md) gives each disk its tenures. [Topics](../docs/topics.md#tenures) describes what was built.

## Admitting a follower

| Option | Cost for each segment | |
|---|---|---|
| Roll the segment | 2 commands for the seal, 3 for its copies, and a look-up by each client | It needs no new protocol. It is kept for writers, whose boot is over anyway |
| The vnode's leader admits, and tells the writer | a share of one command | A leader that fails in between leaves the writer ignorant, and the next cannot know |
| **The writer asks until it is answered** | a share of one command | Chosen. The leader only opens the idle segments that no writer knows yet |

The writer finds out what a new tenure holds by sending it the last batch again. So there is no probe, and catching up is the code that a lagging follower always had.

Three flushed copies in tenures that are not admitted would also be safe against one restored disk. The writer does not count them: admission takes a moment, and counting only admitted tenures holds however many followers lose their fences.

## What else counted copies

| Place | Result |
|---|---|
| A fence that the writer's own boot answers | It has every record, so it and any other replica decide |
| Sealing at the middle length, on full disks | **Unsafe**: the shortest copy may be the restored one. Now the two shortest must be a quorum. If not, the seal waits for room, and only a deletion may take the longest copy uncopied |
| A copy that is damaged beyond repair | It gave no length, so after a power cut of all its seal would wait for ever. It now counts as empty |
| Dropping a follower | The other follower must be admitted |
| Permits | They cover what all followers have flushed, and that position stands still for a new tenure. So one fence still revokes them |
| A seal's fills, surplus copies, revivals | Unchanged. The seal leaves each replica a task, an audit asks three replicas afresh, and a revival already records a possible gap |

## Sealed copies

Asking a disk about every copy at each new tenure is simplest, but costs more with every day of history. Instead each finished task reports the disk's flush watermark, and the vnode keeps the latest for each disk.
A journal is a prefix, so a disk that reaches that watermark has all its copies. Only a disk that falls short is asked about each. So is every disk at the first start after the upgrade, and after the vnode may have lost entries.

The vnode keeps a tenure for every broker on the roster, holder or not. Otherwise a leader that starts while a broker is down would place segments under that broker's first tenure, and two plain kills could cause a wait.

## After `give-up`

A revival stops every reader with `POSSIBLE_GAP`. Here the usual case is a power cut after which one broker never returns, which loses nothing. So only a cursor beyond the kept records is stopped.
If a second disk was restored as well, a reader that had not reached the lost records is not told of them. They are listed as an orphaned tail if their disk returns.

If the vnode may have lost entries, a writer may be left with a segment that the vnode has never opened. It stops once gossip shows the term's jump. What it acknowledged until then is listed as an orphaned tail.

## A zone's power cut

`dev.keel.lab.cluster.scale.ZonePowerCut BROKERS 5` cuts one zone of three for 5 s, on the simulator, with a cost for each packet. Each broker has one vnode and 20 active segments, and no client is running. Times count from the return of power. These are [single runs](results/zone-power-cut.txt).

| Brokers | 100 | 400 |
|---|---|---|
| Nothing is under-replicated after | 4.7 s | 6.6 s |
| Raft entries, in all groups | 4,001 | 16,575 |
| Entries that admit Raft replicas | 101 | 401 |
| Commands that admit followers | 324 | 2,126 |
| Commands that admit sealed copies | 190 | 826 |
| Segments rolled, for their writers | 681 | 2,766 |

That is 41 entries for each vnode, of which about 8 admit. Most others roll the dead writers' segments, as before the rule. A vnode's leader gathers requests for 100 ms, but writers hear of the new tenures over several seconds, so a command admits only two or three followers.

## What went wrong

- **Gossip has a broker's new boot before its new tenure.** A segment that was placed in between named a tenure under which its writer would not open it, and an idle one stayed under-replicated. A simulated seed found that.
  Before the fix, the run at 400 brokers took 53 s.
- **A new leader's random skip of segment numbers seemed enough after lost entries.** It makes numbers distinct, but not higher, and a replica may have deleted all below a lost limit. They now jump.

## What was deleted, and what was not

`WatermarkBarrier`, its request and `DurableWatermarks` are gone, so a record that only two replicas have costs one round trip and fsync less. That gain was not measured.

`DeletionCheck`, `TakenBackDeletions`, `Undeletions`, `DescriptorCorrection` and `DeletedTopics` were to go too. They stay, since `give-up` and a recovery can still lose entries that a broker outside the vnode has acted on.
`OrphanAudit` keeps its comparison of watermarks, which alone reports what a machine took that went back with its memory. With no barrier it can miss the last second before the tail's holder crashed.

**Tests.** `sealing.RestartRuleTest`. Each of the model's four mutants for segments was put into the code, and failed a story there.

# Standard names, and explicit tags

**Problem.** A review at e470320 counted 101 coined names among 505 shipped classes, such as Undertaker, Tape and Porters. Some misled: a ledger was a Raft log, where
BookKeeper's is Keel's segment. The documents never said fsync, WAL, compaction, ReadIndex or rebalance. And renaming was unsafe: a variant's tag was the hash of its
class's name, and an enum constant's was its ordinal. So a rename silently changed the wire and the Raft log.

**Options.** Only the last was built, and nothing was timed.

- *Keep the names, and add a glossary.* Every reader would translate a hundred words for good.
- *Pin each tag to its old hash.* That keeps the format, but also keeps large, arbitrary numbers in every frame. Keel has had no release to stay compatible with.
- *Number the variants and constants afresh with `@Tag` (c09f8e2), and then rename (55d8b01 onward).* The versions of the preamble and of the identity file rose,
  so an older peer or data directory is refused, and not misread.

**The check.** `simulate` hashes every frame's bytes and every loop's name into `trace_hash`. So a rename that changes no behaviour leaves it the same: seeds 1 to 24
gave 0ff3dff2a1d22644 before and after 55d8b01, as that commit's message records. Threads were renamed apart, since their names are in the hash.

**What it costs.** Fields are still numbered by position, so reordering a record's components still changes the format. The formats are therefore [pinned by a test](../formats/README.md) (5954db5d).

## Tried as a newcomer

At 25e8e1f1, a reviewer who had read no code looked for four things. Steps were counted, not timed.

| Question | Answer | Found in |
|---|---|---|
| Where is a segment sealed? | `SegmentSealer` | two steps: the README, then the architecture's last table |
| How is a stale fetch refused? | `Gate`, `Coordinator.confirm` | the same, and the first sequence diagram |
| Which thread flushes? | `journal` | two steps: the README, then the table of threads |
| How is a request added? | six numbered steps | two steps: the README, then `CONTRIBUTING.md` |

The reviewer then drew 40 shipped classes with `shuf`, and wrote [a guess at each](results/guessed-names.csv) from its name and package before reading its comment. The architecture page names several of
them. **36 were right**, which is just the target. The four others:

| Class | Guess | Is | Now |
|---|---|---|---|
| WriterProgress | a writer's appended and acknowledged ends | only the acknowledged end | `AcknowledgedEnd`, the glossary's term |
| Waiters | futures that are completed together | callbacks that wait by key, with a timeout | `KeyedWaiters` |
| GracefulShutdown | hands over segments and leaderships | only waits until others have moved them | `HandoverWait` |
| GossipProtocol | probing and dissemination | only builds and reads the messages | `GossipMessenger` |

## Earlier words

Class and test names in this journal are the present ones. Older commits, and some older entries' prose, use the words on the left.

| Earlier | Now |
|---|---|
| ledger | Raft log |
| mark; witness | flush watermark; a peer that holds one |
| disown, set aside | quarantine |
| chore; settle; discard | replica task; complete a copy; delete a copy |
| tape; annex; edition | write buffer; retained journal file; copy version |
| shelf; tidy, merge (files) | sorted file set; compaction |
| lineup; tenure; reign | replica set; replica incarnation; a leader's term |
| found (a cluster) | initialize |
| limping; strained; standing | degraded; slow; fitness |
| leg; seat; stay; nudge | segment location; member reference; member session; assignment-changed notice |
| link; patience; porter | connection; timeout; I/O thread |
| turnstile; lane; rest (of a loop) | fair queue; produce pipeline; linger |
| rumor, belief | gossiped member state |
| mend; bury; dismiss; substitute | repair; fail over; drop a follower; replace a follower |
| sign of life; silence | heartbeat or keepalive; missed heartbeats |
| confirming round, quorum round | ReadIndex round |
| story | a scripted test on the simulator, or a benchmark scenario |

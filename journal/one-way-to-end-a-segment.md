# One way to end a segment

## The problem

Five things end a segment: a roll, a split, a merge, a writer's failure and the deletion of a topic. Each can be cut short by
a crash, and each can meet any of the others half way. Five procedures would mean twenty-five meetings to get right.

## What was built

There is one, `SegmentSealer`. It takes a `SealPlan`: some keys, and the ranges that follow them, which are one, two or none. The plan is
replicated before anything is fenced, and a range has at most one. Whatever arrives second waits, and looks again. Ends and
successors are committed in one entry. `InterruptedSplitMergeTest` crashes the writer or the leader after every single task of a split and of
a merge, by kill and by power cut.

Four things differ from the starting design. None weakens a rule.

**The producer table lives in the vnode, not at the head of the successor.** At the head, a segment would have two kinds of
"empty", with and without its head, and a length would no longer say everything. And after a restart a fence would have to scan
the segment to rebuild the table, on the path of a failover. So each replica keeps a tally of its own copy, in memory and in
its checkpoint; the reply to a fence carries it; and the entry that seals adds it to the inherited table. The price is that the
table must fit in an entry, so it is bounded (see `bugs.md` for the first bound, which was wrong).

**The writer keeps no state for a stream.** The rule is that no record overtakes an earlier one. Instead of refusing the rest of a
stream after one refusal, each batch names the last number of the batch ahead of it, and is refused unless the writer has seen
that. The claim is true whenever it arrives, so a late batch from a dead connection needs no special care.

**The leader opens segments; writers look nothing up.** A `Locate` is answered only once the writer has said that it is ready.
So the writer has no queue of requests waiting for metadata, a produce carries no topic name, and opening doubles as the probe
of a suspected writer.

**Seals are driven by demand.** A leader does not watch writers, which at 400 brokers would be a heartbeat between almost every
pair. A client that a writer has failed names the segment in its next `Locate`; the leader tries the writer itself, and seals if
that fails too. Busy topics therefore go first, and idle ones cost nothing until a slow sweep reaches them. The cost is that two
timeouts can run one after the other when a writer pauses: the client's 0.9 s, then the leader's 0.6 s.

## Set aside

*Fence always, with no short form.* It is less code, but it turns the batches in flight at every split into unknown outcomes to
be resent, and usually leaves the third copy short. The short form is about twenty lines. Neither was measured against the other.

*Roll a segment whenever a follower falls behind.* With three brokers there is nobody to roll to, and the next failure would then
have to copy everything missed before it could seal. So the writer catches its followers up, and a roll is only for when a
better third exists.

## What was nearly missed

A writer that has been fenced out may never hear of it, if it is idle. Its readers would wait at its tail for ever while
records went to the successor. So a follower that is fenced tells the writer, and the vnode keeps a *replica task* on record for every
replica until it has answered. Replica tasks then turned out to be all that filling in and deleting needed, too.

Deleting a topic first looked like one entry. But its writers would go on acknowledging, and a producer's record could land in
the old topic after a new one of that name existed. So deletion is a seal with no successors.

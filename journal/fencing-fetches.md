# Fencing a group

## The problem

A coordinator sleeps for eight seconds and wakes believing that it leads. Nothing that it, or a broker that trusts it, then does may
reach a member. And when a broker is lost, 15,000 groups must find their new coordinator without a storm.

## What was built

Records are pushed within a window. Each batch is fixed, then confirmed by the coordinator after a ReadIndex round, then sent. All
the batches that one turn has ready for one vnode share a message and a round. This way is called *ask*; its rival, *permit*, was
built on top of it and now serves readers at the tail: see [permits.md](permits.md).

Decisions on the way:

**Writes wait for a round too.** The woken leader would otherwise append a commit to its log, learn that it was deposed, and have to
say "unknown". With a round first, it says "refused", for certain. The round is shared with whatever else is waiting. Asking first
only when the leader had not heard from a quorum lately would be quicker, but puts a clock into the choice of answer.

**A member's id holds the generation in which it joined.** The client's nonce makes a repeated join harmless. But with the nonce
alone as the id, a late copy of a join could bring back a member that had left.

**A member that does not release in time is evicted, not merely relieved of those keys.** Relieving it seemed kinder. But its next
commit would then succeed for some of its records and silently not for others, and an application that bills on commit would bill
what the new holder also bills. With eviction, a library member loses keys in only two ways: by its own release, after their
records are committed, or all at once. So a commit means all or nothing, and a stale token can always be refreshed.

**The library never commits by itself.** It asks, by returning from a poll early, and releases once the application has.

**Tokens are refreshed on refusal, not on change.** After a failover an idle member sends nothing more than its heartbeat until it
has something to read.

**A group with members cannot be deleted.** They would join again, make it afresh, and be given everything twice.

**Heartbeats are hints.** One message for each client and broker lists its members, and is answered without a round, so its answer
holds no token: only "ask again". A change of generation nudges members at once over the connection that they were last heard on.
Timeouts count the leader's own ticks, so its pause expires nobody.

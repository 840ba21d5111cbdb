# Hosting MicroRaft on one loop

What concerns MicroRaft itself is superseded by [Keel's own Raft core](own-raft-core.md).

**Problem.** MicroRaft expects a thread, a blocking disk and a real clock for each group. Keel has one loop for all groups,
which may never block, and every delivery waits on a ReadIndex round. The design is in 9b2dbd1. Durations below are
simulated, with 1 ms between brokers, 65 groups and 30 seeds, unless they say otherwise.

**Flushes do not block.** A blocking flush allowed about 4,000 writes a second in the trial of libraries. So the store
returns at once, and `FlushBarrier` holds outgoing messages until the group's writes are durable, and a follower's
acknowledgement until the leader's copy is. Removing either hold fails a story. Held acknowledgements would also hold every
read behind a flush, so the part that says only "I know of no later term" goes ahead as a receipt. That has a price: a leader
with a stuck disk would look healthy for ever. It steps down once its followers have been ahead of it for half a second.
Slow disks everywhere change no leader.

**Nothing is called back from inside the library**, which catches what its callers throw. Tasks and messages are collected,
futures are looked at and never chained, and a failure of the state machine is thrown again when the task returns. A replica
settles once a turn, and that is also what puts many commands in an entry and many readers behind a round.

**Time stops when the loop does.** All groups share a clock that ticks every 20 ms and counts at most 100 ms for a tick.
With plain elapsed time, a follower that woke from a pause campaigned, and a pause of all brokers changed leaders. For 200
idle groups a host has one timer, sends 2,660 messages a second, and used 4 to 5 ms of CPU a second (real CPU on a shared
machine, with the simulator's work in place of the sockets').

**Ties are broken, not randomized.** A closed connection reaches both survivors together, and the shared tick blunts the
library's random timeouts. `ElectionPriority` lets the longer log go first, and then the earlier replica.

| Until all groups are led again | Without it | With it |
|---|---|---|
| Kill | 14 to 3,066 ms; 506 of 660 groups needed another term | 11 to 18 ms; none did |
| Power cut | 913 to 3,674 ms; all 660 did | 416 to 512 ms; none did |

It only drops pre-votes, and only once for each rival, since a favourite that can send but not hear would otherwise keep
everyone waiting. It also gives the preferred replica a second's head start after a boot. So a group whose preferred replica
is down takes a second longer to start.

**Snapshots replace the Raft log whole**, in the turn that took or installed them, so recovery never meets half of one. When
the journal wants a Raft log replaced, the same rewrite is made from memory with no new snapshot. A snapshot is taken every
2,000 entries, or when the commands since the last outweigh both it and 1 MiB.

**Handing back.** After the preferred replica has kept up for 3 s, proposals are held, the log drains, and it takes over.
Held proposals cannot follow it, since a command belongs to its term. They are refused, with the new leader as the hint.

**Evidence and limits.** Eight deliberate faults in the host each failed at least one story, and 640 seeds of random faults
passed. Changes of members came later: see `moving-replicas.md`.

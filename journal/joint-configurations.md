# Voters change through a joint configuration

The design stands. Its code is now in [Keel's own Raft core](own-raft-core.md), and not in patches.

**Problem.** One voter at a time, a swap passes through four voters, two of them in one zone, or through two. The root passed through four on its way between three
and five. One zone's loss, or one disk's, could end a group for good (bugs 37, 38 and 42).

**Design.** A configuration names the voters that are *joining* and those that are *leaving* (patch 23). The old voters are all but the first, and the new all but the second.
A quorum is a majority of each. A move logs its learners, then the joint configuration, and then the new voters alone, or the old if it was called off.

## Why it is safe

Raft's proof for changes of members needs three things. The first two are as before.

1. A replica uses the latest configuration in its log, committed or not. It is stored with the entry and with every snapshot.
2. A leader logs a configuration only when the last one is committed, and so is an entry of its own term. So the configurations in use at any time are a committed one and
   its successors, and once one successor is committed, no holder of a rival can win an election.
3. **Each quorum of a configuration meets each quorum of its neighbours.** A joint quorum holds a majority of the old voters, so it meets every quorum of the configuration before it,
   and of the one after it if the move is undone. It holds a majority of the new, so it meets every quorum of the one after it if the move is made. Adding or removing a learner changes
   no quorum. MicroRaft refuses every other step out of a joint configuration.

One method, `RaftGroupMembersState.quorumValue`, decides all five things that need a quorum: a pre-vote, a vote, a commit, a ReadIndex round and a leader's staying in office.
Each side has at least two voters, so every commit needs a follower's acknowledgement, which `FlushBarrier` holds until the leader's own copy is flushed.

## Why one loss cannot end it

- The planner orders only moves whose old and new voters each keep the zone rule, for the size that each has. The survivors of a zone, or of a disk, are then a majority of both,
  and so a quorum of every configuration that any replica may hold.
- The surviving voter with the latest log gets every voter's vote. It may also need that of a replica which it takes for a voter, and which takes itself for a learner.
  A learner is sent only committed entries (patch 24), and some survivor has those. It is sent others only by a leader that has logged its promotion, and has first committed an entry
  of its own term. A survivor has that entry, and either lacks the promotion and needs no such vote, or has it and is ahead of the learner.
- A removed replica is deleted only once its removal is committed. A survivor then has that entry, and needs no vote from it.
- With replicas down already, a leader enters or leaves a joint configuration only if a quorum of it has answered in the last 250 ms. It gives up no voter for a silent newcomer.

**Not chosen.** A joint quorum that lasts only while the new configuration is uncommitted needs no new format. But a replica that restarts forgets what is committed, and the leader that is
to leave would lead a group of which it is no voter.

## Evidence

The fuzzer has a second mode (`Mover`). It swaps, grows and shrinks under all its faults, destroys removed members, then takes a whole zone away and demands progress, with no excuse.
Seeds 0 to 19,999 passed in both modes with patches up to 26, and 20,000 to 84,999 with patches up to 28. It notices each of these faults:

| Put in on purpose | Seeds that fail with moves | Of those, by lost progress |
|---|---|---|
| A joint quorum is a majority of the old voters | 181 of 3,000 | 0 |
| Of the new voters | 229 of 3,000 | 2 |
| Of all voters together | 99 of 1,000 | 63 |
| A learner is sent uncommitted entries | 1 of 3,000, and 2 without moves | all |

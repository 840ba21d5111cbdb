# Waiting after a pause

## The problem

In [the paused leader](the-three-stories.md) a few pairs waited 3 to 10 s, long after the failover. `PausedCoordinatorTest` has that story's shape in the
simulator: pauses of 8 s, commits twice a second, splits, and members that leave, crash and freeze. Times below are simulated.

## A dead member's timeout began again

A new coordinator started everyone's 10 s afresh. A member that died 9 s before a pause kept its keys through the failover, and nearly until the vnode
was handed back, which began the count once more. Now a silence is replicated when it reaches 3, 5 and 7 s (`ReplicatedSessionTimeouts`), and the next coordinator goes on
from there. It stops at 7 s, so that a member that is back in time can still find the new leader. Members that keep their heartbeats cost nothing.
Without the record, the story has a wait of 11 s. (Those steps forgot too much, and have [since been replaced](session-timeouts.md).)

An answer promises a member 10 s more. So one whose silence is on record is answered only once that has been struck off. Without
that rule `SessionTimeoutTest` fails.

A time of day in the record would have needed one entry and not three, but then a clock that jumps would expel members.

## Silences added up

A frozen broker's connections stay open. A client that had no call there found out only at its next, by waiting 0.9 s. After a split a record waited for
its readers to do so, and then for its producer: 1.6 s. An idle member, which could not be nudged until it had found the new coordinator, made it 1.9 s.

- A broker that gives a peer up, or hears by gossip that it is down, tells its clients (`Crier`). A client then pings that peer, and waits 0.6 s of
  silence and not 0.9. It never acts on hearsay alone, and ignores it if it has just been wrong about the peer itself. (That has [since been shortened](failing-over-in-bulk.md).)
- A member with no keys watches its coordinator, and members send a heartbeat 0.2 s after losing theirs.

With 180 groups and a client for each member, the longest wait in five seeds was then 1.3 s. It falls to clients that had no connection to any of the
frozen broker's partners.

Asking another replica whenever a call is slow was considered. But a hint that is merely old looks the same as a deposed leader, and each hiccup of a
busy broker would have made all its clients hang up.

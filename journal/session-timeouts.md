# Session timeouts across a failover

## The problem

A silent member's keys must pass on in 12 s: its timeout, and 2 s. Silences were replicated [at 3, 5 and 7 s](waiting-after-a-pause.md), so each change of
coordinator forgot up to 3 s, and a pause followed by a handover took 16.6 s. The test and the documents had been loosened to match.

## The choice

- A silence is replicated once, with the tick at which the member was last heard. While a vnode has any, its leader logs its count at each tick of 125 ms: one
  small command for all of them. So a failover forgets only the election, and a handover one tick. Time without a leader counts against nobody.
- A member that makes its own calls, as over HTTP, is recorded after 1 s. A waiting fetch is heard every 0.5 s, and costs nothing. One that calls less often than
  once a second costs two commands for each call. Its answer promises 10 s, so a successor has to know of it.
- The library's heartbeats come every 2 s and stay out of the log. Each such member is marked once, and recorded only when it is 0.5 s late.
- A successor expires nobody for 875 ms after a failure, or 250 ms after a handover, so that a heartbeat which was sent in time can arrive.

**What it gives up.** A successor cannot tell a member that died 2.4 s before the failure from one that sent a heartbeat just before it. The first must go
within 9.6 s of the failure, so the second cannot have 10. Both get 8.5 s from the takeover. A live member greets the successor within a second, and a stall of
the process was safe for only 8 s already, which `StalledConsumerTest` holds it to.

## Measured

On the simulator, a member fell silent and its coordinator was killed, or paused for 1 to 20 s, at each of 31 moments ([all 496 runs](session-timeouts.csv); a pause of 0 is a kill).

| Member | Its keys reached another member after |
|---|---|
| makes its own calls | 10.0 to 11.6 s |
| the library's, stalled just after a heartbeat | 8.7 to 11.7 s |

## Not tried

- *Heartbeats every 0.5 s* would give the library's members the whole 10 s, for four times the idle traffic.
- *Followers that time a silence on their own clocks* need no ticks in the log, but would count an outage against live members.
- *Heartbeats copied to followers outside the log* would be exact, but need a quorum write and a quorum read of their own.

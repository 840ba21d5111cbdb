# What waiting costs

**The target** is one core for twelve brokers that hold 20,000 idle topics and 60,000 idle groups, and the aim 0.3. `workloads/idle.json` is that, with
1,600 consuming clients. **It is at the target, and far from the aim**: three seeds at 2b750d3 took 0.96, 1.02 and 0.95 cores.

Single runs, with the brokers and their generators on one virtual machine of eight AMD EPYC cores. There a loopback write costs about 24 µs, and by arithmetic the waking of an idle
loop about twice that. The total is of the scored minute, and includes the JIT. The parts are from six seconds of it.

| | Commit | Cores | I/O threads | Data loops | Control loops |
|---|---|---|---|---|---|
| A quarter of the counts, before, with a profiler | 19a36c9 | 1.27 | 0.48 | 0.25 | 0.40 |
| The same, with lookouts | e2764e1 | 1.07 | 0.14 | 0.27 | 0.37 |
| `idle.json`, with lookouts, while the host withheld CPU | e2764e1 | 1.25 | 0.29 | 0.34 | 0.35 |
| `idle.json`, with seldom signs and periodic tasks aligned | a5d300b | **0.95** | 0.23 | 0.23 | 0.30 |

The whole file was not run before; from parts of it, it was put at 2.4 cores.

## The problem

**The cost was for each pair of a client and a broker**, of which the file has 19,000. A client that waits must notice a frozen broker within 0.9 s. Pings for that
had already become signs of life that are sent unasked (`Vigils`), but those were 43,000 writes a second. Heartbeats were 9,600 calls a second, and each woke an I/O thread,
the data loop and the control loop.

## The lookout

A client with members sends one `Pulse` every 2 s, to one broker: its *lookout*. Clients choose among four, so that few brokers talk to all the others.

- **Heartbeats go by ticket.** A coordinator is sent the members only when they change, with a random ticket. A pulse names the tickets, and the lookout passes on
  200 ms of them in one `Renew` for each broker. Whatever is not confirmed within 0.5 s, the client sends directly, so no member's place rests on its lookout. A ticket is good once
  and for 3 s, so one that a paused lookout held up cannot keep a dead member alive.
- **The lookout vouches for the brokers that answered**, and they send a sign every 9 s in place of 0.4. When one has been silent to it for 0.35 s it tells its clients (`Late`),
  which then ping for themselves. In 60 simulated freezes of one broker in six, a waiting client began to look elsewhere after 501 ms at the median and 578 at most
  before, and after 500 and 579 since.

**What it gives up.** If only one client's own path to one broker fails, silently, while it asks that broker nothing, it notices within 11 s and not 0.9. Meanwhile the lookout keeps
its members' places at that broker. No promise covers such a client, but for recovery within 15 s of the heal, which stands. It could not have read from that writer in any case.
If the lookout freezes together with another broker, that one may take up to 0.9 s more. Readers outside groups, in a client with no member, are watched as before.

Not built:

- *Giving a broker up on the lookout's word alone.* A broker that is cut off from the others would have had every quiet client drop every other link.
- *Asking only once a broker is `Missing`.* The ping would have added up to 0.2 s to a freeze. Hence the earlier notice.
- *Fewer heartbeats*, which would shorten the pause that a member survives.

A wrong guess: that a ping every 10 s on each vouched link would cost nothing. It was 1,760 a second, each with its wakings. Seldom signs leave together.

## What is left

Mostly wakings, some 5,000 a second, that have nothing to do with topics or groups: Raft's heartbeats and its clock, and the pings between brokers. Light periodic tasks now
fall on the same ticks (`Loop.everyAligned`). To slow the rest would slow a failover. The lookouts' own signs are 4,000 writes a second.

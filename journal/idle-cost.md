# What waiting costs

**The target** is one core for twelve brokers that hold 20,000 idle topics and 60,000 idle groups. `workloads/idle.json` is that, with 1,600
consuming clients. **It is met with 160 such clients, and by estimate missed with 1,600.**

All figures are single runs, with the whole cluster and its generators on four cores of a busy machine. There a loopback write took 15 to 20 µs,
so a quiet machine should do better. They include the JIT, which had not finished.

| Run | Commit | Cores |
|---|---|---|
| A quarter of `idle.json`'s counts, with a profiler | b00e7f9 | 1.2 |
| The same | fcd6043 | 1.05 |
| `idle.json` with 500 members to a client, not 50 | 1c6aa47 | 0.85: control loops 0.39, porters 0.15, data loops 0.14, JIT 0.09 |
| Three brokers, each with the topics, groups and connections that one has in `idle.json` | d9c54e7 | 0.75, of which porters 0.31 and JIT 0.15 |

The last suggests about 2.4 cores for the file as it is, without the JIT. Writes to sockets also became cheaper between the first two.

**The cost is for each pair of a client and a broker**, of which the file has 19,000. Topics, groups and vnodes are the small part. A client
that waits for records must notice a frozen broker within 0.9 s, so it pinged every 0.4 s, and it sends a heartbeat to each coordinator every 2 s.
Each of those woke a porter, the data loop and the porter again, and a heartbeat the control loop too.

**What was done.**

- A client that only watches asks once, and is then *sent* a sign of life whenever it has had no frame for 0.4 s (`Vigils`). Signs leave together, for
  one write each. A sign does not count while the client waits for an answer, or it would hide a broker that can send but not hear.
- Heartbeats cross to the control loop together, every 50 ms (`Crossing`), and each member's costs one look-up and makes no lasting object.
- All of a broker's Raft heartbeats fall on one tick, and none goes to a follower that has just been sent something.
- `Mover` looks at a vnode's ranges only when a topic or a broker has changed. This came after the runs above.

**What would close the gap, and why it was not built.** The signs are still 43,000 writes a second. One broker could vouch for the others that it
hears from, so that a client needs signs from only a few. But then a client whose own path to a healthy broker is cut would find out only at its
next heartbeat, seconds later. Quick detection ranks above idle cost. The heartbeats alone are 9,600 calls a second, and to send them less often
would shorten the pause that a member survives.

# One feature level for the cluster

## The problem

A request or an error code that one end did not know closed the connection, and with it every other call. A Raft command that an older replica did not know would have stopped that broker.

## The choice

- **Replicated state needs one level for the whole cluster.** Versions negotiated for each connection would not do, since a Raft entry is read later, by replicas that were not asked.
- **An operator raises it.** If it rose by itself when the last broker restarted, nobody could go back from a bad build.
- **The roster carries each build's levels.** A broker already registers again when its entry changes, so the root checks the raise when it applies it, with no new message or poll.
  A broker that goes back to the old build while the level is being raised stops when it learns the new map.
- **Requests have no versions of their own**, unlike Kafka's. Fields are tagged, so only a whole request can be unknown, and its refusal says so.

## The result

`RollingUpgradeTest` restarts four simulated brokers in turn under load, raises the level, and checks the recorded history. Its later build is this code with one more level in its settings, so it
tests the procedure, and not a second format. `LaterBuildTest` sends frames that this build really cannot decode.

## On real processes

`RollingUpgradeIT` compiles a build that speaks one more level, upgrades three real brokers to it under recorded load, raises the level, and checks the history. That build writes nothing new either.
It also times every record of a steady feed, until it is acknowledged and until it is committed ([raw](results/rolling-upgrade.txt)). The machine's load average was 65 to 180, on 32 cores.

| Records a second | Runs | Longest produce in a run | Longest from a send to its commit | Runs with a wait of over 1 s |
|---|---|---|---|---|
| 500 | 2 | 261 and 614 ms | 295 and 662 ms | 0 |
| 20,000 | 12 | 172 to 861 ms | 223 to 1,256 ms | 3 |
| 20,000 | 1 | **12,450 ms** | 12,655 ms | 1 |

No run broke a promise. **The cause of the 12 s was not found.** It came in the step that raises the level, while another process was writing tens of thousands of files to the same disk, and the brokers' logs were not kept.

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

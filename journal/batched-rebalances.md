# Batched rebalances

## The problem

Every join, leave and release was a generation. A generation makes all other members' releases stale, and the next must wait for a revocation. So releases
went one at a time, against one deadline of 10 s, and doubling a group of 256 on the simulator expelled 62 members that had answered at once.

## The choice

- A release is committed under the current token, and only marks its member. So it makes nobody's token stale, and survives a failover.
- Joins, leaves and new layouts wait in the coordinator's memory. One `Rebalance` command makes a generation of them and of the marked releases.
- The first change waits for others for 2 ms a member, and 0.5 s at most. An expiry does not wait, since it has [no time to spare](session-timeouts.md).
- The deadline for a release stands still during a revocation.

`LargeRebalanceTest` doubles a group from 512 to 1,024 members in two generations, and expels nobody. Members that release at scattered times cost up to two generations a second.

## Not chosen, and a wrong guess

- *Accepting a release under an old token* would need no batch, but a stale commit must be refused.
- *Waiting for every release*, as Kafka's eager rebalance does, lets one slow member hold up all the keys.
- The first version passed at 512 members and admitted 18 of 1,024. Each join carried the topic's layout of 1,024 ranges, and a batch of them was over Raft's limit
  for a command. A batch now carries each layout once, and is bounded by its ranges.

# What a failover costs

## The problem

In [the stampede](the-three-stories.md) one kill cost 740,000 extra requests and several seconds. So frames were counted by type in the simulator, on
4 brokers with 64 vnodes, 2,000 topics and 6,000 groups: a tenth of the story. Most of them had nothing to do with the dead broker's records.

| In the 5 s after a kill | Before (6587f31) | After (5dd7db1) |
|---|---|---|
| `Locate` | 7,466 | 1,996 |
| `FindLeader` | 2,435 | 587 |
| `Sync` | 1,476 | 3 |
| Commits and produces refused | 1,684 | 107 |
| `Subscribe` | 5,967 | 2,813 |
| `RevokePermits` and `DropPermits` | 2,931 | 1,574 |
| All calls, refusals and notices that a calm cluster does not send | 39,678 | 14,468 |

The 1,996 look-ups that remain are one for each producer and reader of the dead writer. Having members [find their new coordinator sooner](waiting-after-a-pause.md)
has since brought back about 280 `Sync`s and 250 `FindLeader`s.

`MassGroupFailoverTest` now passes at full size. The median cost of each of its 14,815 moved groups fell from 5 to 1, and is 1 at the return too.

## What was changed

- **The term is taken from the route.** A token's term is the vnode's, and the client has that from any hint. It tries it unasked, and shows it to the
  application only once it has been accepted. The coordinator checks it as it would any guess, so no rule changes.
- **A stream that was stopped for its token needs no look-up.** It is opened again at the same place, and as soon as the member has a new token, so that
  no record need wait for that. Leaving the term out of the library's streams would have been cheaper still, but every fetch is to carry it.
- **Revocations go in bulk**: the same requests, with lists in them. They begin when the first group needs the term, so an idle vnode costs nothing.
  An answer leaves out the topics that are still being sealed, so a group waits only for its own, and for 30 ms of company. The number of requests is
  bounded by pairs of vnodes, which is why it falls by only a half at this size.
- **One look-up mends all the routes to a broker**, and a coordinator that steps down names its successor.
- **A follower that is only down causes no roll.** Those rolls were nearly half of the total, and lasted for seconds. The price is that such a segment has two
  copies until the broker is back or lost, as its vnodes do. Having writers name their successors was considered: it would save the look-ups of a roll, but
  not its seal, its streams or its replica tasks.
- **Moving a replica leaves the leader alone.** A newcomer used to take the first place of the replica that it replaced, and so led at once. In the 12 s after
  a lost broker's return that nudged 2,756 members, and now none: it leads only once it has all its replicas.

## Not done

In a new cluster all the vnodes of a dead broker fall to one neighbour, which then leads twice its share until the dead one is lost.
Seals and replica tasks still go one request for each segment and replica, though a dead writer's segments are [now sealed together](failing-over-in-bulk.md).
Handovers to a broker that has returned start with one and then gather pace. Spreading them over more than 2 s would break the promise that a return
is over in 5 s.

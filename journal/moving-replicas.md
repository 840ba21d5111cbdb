# Moving Raft replicas

**Problem.** A vnode's replicas were fixed at founding, so a cluster survived one lost disk and not a second. The root knows who
is lost, but only a group's own log can change its majority, and the two may disagree for as long as a broker has an old map.
The design is in 49419f2. The other options were dropped on paper, and none of them was built.

**Who decides.**

| Option | Why not |
|---|---|
| Each leader steers toward the replica set in its own map | A later leader with an older map steers back, toward a replica that has deleted its Raft log. |
| The root names a wanted set, and changes it at will | Of four brokers, one is lost, its stand-in dies, and the first returns. The wanted set must name it again, and the root cannot know whether it has been removed yet. |
| **The root orders one move, the group logs it, and the group says how it ended** | Built. The root may call a move off, but whether that came in time is the group's to say. |

**Promote, then remove** (since replaced by [joint configurations](joint-configurations.md)). Removing a dead replica first would let the newcomer die at any step. But "dead" may be a pause, and a
disk lost while there are two voters would end the group. With four voters, no single lost disk does. The price: if the old
replica is gone for good, and the newcomer goes for good in the one commit between the two steps, the group has two of four.

**One command revises the map**, and only if its epoch is the next. So the planner is a pure function of a map, and a round's
decisions cost one entry and one wave of gossip.

**Status asks, and does not recall.** Tests and operators take zero to mean that a disk may go. Gossip takes seconds to notice a
death, and a follower's last answer may be from just before it. So each voter must answer a round that began after the question,
and the root pings every serving broker, since one may hold segments and no vnode.

## Measured

Real processes with 64 vnodes, one run on a shared and overloaded machine. Three brokers wiped in turn were each repaired 13.6 to
15.2 s after the kill, and all 1,000 records were read afterwards. A fourth had its 48 replicas and 16 leaderships 22.8 s after its
start. With `--lost-after 5s`, the loss of one of the four was repaired in 11.6 s.

On paper, a wipe moves just the replicas that the disk had, and no replica moves twice when brokers are added. Evenness comes
before few partners, so partners grow with churn. Each turn here loses one broker and adds another:

| Brokers, vnodes | Partners at founding, at most | After one turn, mean and most | After 20 |
|---|---|---|---|
| 12, 64 | 4 | 6.3, 8 | 7.5, 9 |
| 50, 256 | 4 | 5.1, 13 | 10.6, 16 |
| 400, 256 | 4 | 3.2, 4 | 3.3, 4 |

Without the preference for partners, one loss among 12 leaves a mean of 6.7 in place of 5.5.

700 seeds of the host's random test with moves passed, and 1,500 of `simulate` at f7ddada, with 269 wiped disks, 171 lost
brokers and 289 new ones. Each of these removals fails a story in `ReconfigurationTest`: catching up before voting, the replica incarnation on a message,
ignoring a replica incarnation that is over, ignoring an old order, reporting only a committed end, the move in a snapshot, deleting a Raft log at
a start, and the fresh round of a roll call. Four of them survived the first stories.

**A wrong guess.** An unfit replica first waited a second before it stood for election. Removing that failed nothing: a fit rival
wins a tie anyway, and an unfit replica with the longer log has to win. It is gone.

## Limits

- A move whose newcomer is fit by gossip but out of the leader's reach waits [a minute](bugs/141-newcomer-out-of-reach.md), or for as long as no other broker would do.
- A new leader of the root counts each absence from the start.
- A client asks its seeds for the map. If the first is in a minority, it may not learn of a broker that joined the other side.

# Splitting a vnode online

**Problem.** The number of vnodes was fixed at `cluster init`, so a cluster that grew had more brokers than leaders to give them. A split must move half of
a Raft group's topics and groups to a new Raft group while they are in use. [The steps](../docs/metadata.md#splitting-a-vnode) are in the documents.

## Options

Only the last was built. The others were rejected by argument, and have no numbers.

| Option | Why not |
|---|---|
| Send the moved state to an empty Raft group, in entries of its log | The arc is down while its state crosses the network twice. It needs a chunked transfer that survives two failovers, and a way to raise the child's term |
| Each replica creates the child when it applies the split, as CockroachDB does | A replica that skips that entry by a snapshot has no state for the child. It must then be kept from campaigning, and for a while the state may be on one disk only |
| Change the map after the split | If the root loses its majority in between, the moved arc has no route |
| **Change the map first, and keep the child's first snapshot in the parent's state** | Chosen. It changes nothing in Raft. The parent's snapshots are larger until the split is complete |

## Why it is safe

**One owner.** Only the parent's log decides when the arc narrows. The child has no replica until some replica knows that entry to be committed. After it, the parent's
leader refuses every request beyond its arc, and a command proposed under an earlier arc is refused when it is applied. A deposed leader of the parent finishes no ReadIndex round.

**The child never loses its state.** While the child is pending, a replica starts only from the handover, which is the same on every replica, whether it applied the entry
or restored a snapshot. The root completes the split only after the child's leader has passed a ReadIndex round, so a majority has flushed the handover. A replica that
starts later starts from the handover or, if a leader or candidate turns to it first, empty. It is then a lagging follower: it cannot win an election, and gets a snapshot. A replica that restarts keeps the child's Raft log that it has.

**Moves.** A split is ordered only while the parent has no move, and the map allows neither vnode one until the split is complete. So the child's first voters are the parent's.
That blocks no repair: a split needs the same majority as a move.

**Terms rise.** The child's log begins in the term of the split's entry, so its first leader has a later one. A later leader of the parent applies the entry before it serves.
The counters behind layout versions, topic deletions and the generations of recreated groups go to both sides.

**Work under way.** The parent's `VnodeLeader` resigns before the split is proposed, and a new one starts when it is applied. Commands keep their order, so the new one sees
all that the old one proposed, just as after an election. Each side then does what every new leader does: it resumes seals and replica tasks, and revokes all earlier permits before it
shows a token. The entry replaces the state machines and leaves the old ones whole, so a late callback of the old leader cannot find a moved topic missing.

**Old rings.** Every request for a vnode has a `lastHash`, the highest hash that it concerns. A split takes the top of an arc, so one comparison refuses all that an old ring misroutes. That
matters most where absence is an answer: a revocation for an unknown topic succeeds, and a damaged copy that no vnode claims is released. The refusal is a redirect that names another
vnode. A client then asks that broker for the one arc, and a broker pulls its map. Nothing is announced to everybody.

**The root may fail at any step.** The parent's leader acts on its own copy of the map, and the entry carries that map to the other replicas. Without the root the split stays pending, and serves.

## What was easy to miss

- A library member guesses its token's term from its vnode's leader. If one broker leads both halves it answers for either, with no redirect, so the member would go on
  guessing from the parent. A member now asks for its route again whenever an assignment's term differs from its route's.
- A client's routing table lost the upper half of an arc when it learned of the lower. Each hash now keeps the owner that the latest map gave it.
- A new Raft group waits a second for its preferred leader. A child does not, since clients are waiting and that broker may be down.

## What it costs

The child's snapshot is encoded in one turn of the control loop, like any snapshot. The half that stays is not copied. Both halves' members sync once, and their permits are revoked once.

Doubling the vnodes in the simulator, with one vnode and 30 groups for each broker ([raw results](results/README.md)). Times are simulated.

| Brokers | Longest delivery before | During the splits | Sessions lost | The run |
|---|---|---|---|---|
| 60 | 71 ms | 317 ms | 0 | whole: every record was delivered once, in order |
| 400 | 75 ms | 371 ms | 0 | stopped 25 s into the splits, so its final check did not run |

A vnode with a long history of sealed segments has not been split under measurement.

## What a test missed

The first story of a member's term passed with the check of its route removed, since a redirect corrected the route anyway. The story in which one broker leads both halves fails without the check.

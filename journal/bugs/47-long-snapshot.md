# 47. A busy vnode with a long history could never send a replica its snapshot

**Showed:** at 500 entries a second, a transfer of 1,245 chunks began 44 times in three minutes, and never ended.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** each new snapshot of the leader's made the follower drop the chunks that it had, and begin again.

**Fix:** a leader keeps the snapshot that a follower is fetching, and the entries that any answering follower lacks (MicroRaft's patch 28). It gives them up once the entries outweigh
both the new snapshot and 2 MiB, which does not happen on a link that is faster than the log grows, or once the follower is silent: for 30 s if it has fetched a snapshot, and otherwise for 0.5 s.
A change of leader begins the transfer again, since each replica takes snapshots of its own. So it needs one leader for as long as it takes, and then finishes (`LongSnapshotTest`).

**Test:** `LongSnapshotTest`. `CatchUpTest.aFollowerThatLagsTooFarIsSentANewSnapshotInPlaceOfEntries` shows the bound.

**Cost:** heap on the leader while a follower is behind: those entries, and the old snapshot's chunks that have since changed. Nothing more is kept on disk.

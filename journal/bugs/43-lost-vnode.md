# 43. Two lost disks destroyed a vnode, so records with three intact copies could never be read

**Showed:** with two of a vnode's three disks wiped, its topics answered `No leader answered in time` for ever. So did a join to a group of another vnode that had read one of them in the last few seconds,
since its permits there could not be revoked.

**Found by:** the reviewer of the admitted limits, for the first list.

**Cause:** only a group's own log could change its voters, and that needs the old majority. Nor would forcing the voters have been enough. The survivor may lack an entry that opened a segment, whose writer would go on
acknowledging records that no reader can find. A follower was told only a segment's id and start, so such a segment could not be taken back.

**Fix:** `keel cluster recover VNODE --accept-loss`, in [five steps](../../docs/metadata.md#recovering-a-vnode). The root has [its own](130-lost-root.md). These choices matter:

- *The copies prevail over the survivor.* Its last entries may never have been committed, so its last seal may have the wrong end, and its deletions of copies are dropped. With no survivor the path is the same.
- *A descriptor names its predecessors, with their ends.* Starts alone cannot tell a hole from the jump of a merge, a revival or a restart, nor a failed writer's tail from records.
- *The fence is in the map.* A follower that has no copy yet cannot be fenced by a sweep. But every old segment's number is below a floor that the map gives.
- *A change of settings goes to all replicas of the active segments.* With only the writer's copy, a test lost that broker, went back to a shorter retention, and deleted records.
- *A minority confirms no fetch.* Two lost replicas that still run are a majority to each other, and would go on serving the old members.

[The guarantees](../../docs/guarantees-in-detail.md#after-a-vnodes-recovery) list what is given up. The leader holds one topic's list of copies at a time, and chains it [over many turns](199-recovery-of-a-long-history.md).

**Test:** `LostVnodeTest` is the first reproduction. `StaleSurvivorTest` has survivors that lack rolls, splits, topics, settings, deletions, commits and a vnode's split. `RecoveryLossesTest` has all three lost, a loss during a move, gaps, and brokers that return.
`RecoveryUnderLoadTest` cuts power in the middle, `SegmentChainTest` has copies that disagree, and `LostDisksIT.lostVnodes` follows the manual.

**Cost:** each copy stores a descriptor of about 100 bytes and its topic's name, which a segment's first append carries. A change of settings, and the expiry of an idle range's last segment, cost a flush on each replica of a range.
A member on a minority's side gets no batch that needs the gate. The journal, checkpoint and catalog formats, the cluster map, vnodes' snapshots, `Open`, `Replicate` and `ReadCopy` changed.

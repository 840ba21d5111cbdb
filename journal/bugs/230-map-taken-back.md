# 230. The witness of a late rollback brings back a cluster map that the root has lost

**Now prevented** by [the restart rule](../own-raft-core.md): the group waits for the witness, and no second history begins. `SplitTakenBackTest` expects the wait, and then the split. What follows describes the earlier repair, which is gone.

**Showed:** on the simulator, a [late rollback](109-rollback-without-a-witness.md) took back a vnode's split. After the witness had returned, the restored broker's new disk never joined, and records that had been acknowledged while the witness was away were missing.

**Found by:** a developer, while fixing 217.

**Cause:** brokers adopt the map with the highest epoch, which was the witness's, while [the Raft logs settle on the second history](217-diverged-replicas.md). That map gives half of the vnode's names to a child, whose state is that of the first.

**Fix:** the map follows the root's log, and the parent's log decides whether there was a split.

- Once the root has skipped terms, its leader skips 32 epochs for each (`SkipEpochs`). So the history that wins in the root has the later map too. A broker stops a replica that this map lacks.
  A start skips as many terms in each of its groups, so that the same history wins in all.
- If only the map has the split, as when the root had no majority in the second history, the parent [splits again](238-parent-keeps-the-childs-topics.md), and the child begins from that later state.
- If only the parent has it, its leader has the root put the child back on the ring (`ReinstateVnode`).
- The root's leader logs its saved map if that is ahead of the root's, as it does with the initial map.

To set the witness's directory aside was considered. With three brokers that leaves one replica of each group, since the restored disk goes too, and it would hide the witness's orphaned tails.

**Left open then:** a child cannot be put back if an operator has split another vnode in the second history, which gives out the same id. The child's topics and groups then have no leader. No fix was built: the Raft logs on the witnesses bear that id, so the root would have to skip ids as it does epochs, and an era has only 10,000.
To avoid it, split no vnode after a restore until every broker is back.

**Test:** `AfterALateRollbackTest` and `SplitTakenBackTest`, whose `orThoughAnotherSplitHasTakenItsChildsId` was expected to fail.

**Cost:** a start while another replica of the root is down changes the map once, and epochs can be large. None are skipped beyond 2^31 in an era. The log of a child that was taken back stays on the witness's disk until its id is used again.
Format: a field each in the map and in the snapshots of the root and of a vnode, and a command. Protocol: one request.

# 230. The witness of a late rollback brings back a cluster map that the root has lost

**Showed:** on the simulator, a [late rollback](109-rollback-without-a-witness.md) took back a vnode's split. After the witness had returned, the restored broker's new disk never joined, and records that had been acknowledged while the witness was away were missing.

**Found by:** a developer, while fixing 217.

**Cause:** brokers adopt the map with the highest epoch, which was the witness's. The root went on from a lower one, so nobody adopted its changes. And that map gives half of the vnode's names to a child, whose state is that of the first history.

**Fix, for the root:** before any change, its leader logs its saved map if that is ahead of the root's, as it does with the initial map.

**Open:** the child's topics and groups go back to the first history. To drop the witness's map instead, a broker would have to tell that a higher epoch is of a history that has lost, and undo what it has done under it. That was not built.
Two maps of the same epoch can also differ, until the next change. Moves of replicas that are taken back were not tested.

**Test:** `AfterALateRollbackTest.theRootGoesOnThoughAChangeOfItsMapWasTakenBack`. Its `laterRecordsAreKeptThoughASplitWasTakenBack` is expected to fail.

**Cost:** none.

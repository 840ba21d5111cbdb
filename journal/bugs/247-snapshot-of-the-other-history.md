# 247. The witness of a late rollback acknowledges a snapshot of the other history, and its group stops

**Showed:** on the simulator, a witness that had been cut off returned, and the root never committed again. The restored broker's new disk could not join.

**Found by:** a developer, while fixing 230.

**Cause:** a follower acknowledges a snapshot that ends within what it has applied, and ignores it. [The check for a forked history](217-diverged-replicas.md) looked only at entries. When it did find the fork, the leader would not go back behind the index that had been acknowledged.

**Fix:** `DivergenceCheck` compares a snapshot's last entry too.

**Test:** `ForkedHistoryTest.aWitnessThatIsSentASnapshotOfTheOtherHistoryCatchesUp`.

**Cost:** none.

# 273. A vnode's recovery with no survivor prefers a history that a late rollback had taken back

**Showed:** on the simulator. After a [late rollback](109-rollback-without-a-witness.md), a vnode lost all its replicas, and the witness still had copies of both histories. The recovery left out an acknowledged record, and put back records and a retention that had been taken back.

**Found by:** a developer, while reading the fixes of 271 and 272.

**Cause:** a recovery takes the highest segment number and the highest version of the settings for the latest. Either may be of the first history, and with no survivor nothing else is asked.

**Fix:** a descriptor has the term of the entry that opened its segment, and Raft keeps the history with the later term. So a recovery follows the predecessors back from the segments of the latest term, and what it bypasses stays an orphaned tail (`Lineage`).
It orders settings by their term, and then by their version. Both terms are replicated state, since a deposed leader's own term may be older than the state that it describes.

**Open:** if no surviving copy is of a segment that the live history opened, or has settings that it changed, then the other history's settings and segments still win.
The copies then look exactly as if only the witness had heard of a real change, so no rule of the recovery can help. The witness's descriptors would have to be corrected when the rollback is caught; that was not tried.
By reading, a survivor that has not yet heard of the rollback also keeps its sealed segments, and its settings if their version is the higher.

**Test:** `TwoHistoriesAndNoSurvivorTest`, whose case with no later record is expected to fail, and two cases of rollbacks in `SegmentChainTest`.

**Cost:** one more pass over a topic's segments in a recovery. Format: one more term in a descriptor, and one for each topic and range in a vnode's snapshot.

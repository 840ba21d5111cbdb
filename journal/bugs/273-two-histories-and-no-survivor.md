# 273. A vnode's recovery with no survivor prefers a history that a late rollback had taken back

**Showed:** on the simulator. After a [late rollback](109-rollback-without-a-witness.md), a vnode lost all its replicas, and the witness still had copies of both histories. The recovery left out an acknowledged record, and put back records and a retention that had been taken back.

**Found by:** a developer, while reading the fixes of 271 and 272.

**Cause:** a recovery takes the highest segment number and the highest version of the settings for the latest. Either may be of the first history, and with no survivor nothing else is asked.

**Fix:** a descriptor has the term of the entry that opened its segment, and Raft keeps the history with the later term. So a recovery follows the predecessors back from the segments of the latest term, and what it bypasses stays an orphaned tail (`Lineage`).
It orders settings by their term, and then by their version. Both terms are replicated state, since a deposed leader's own term may be older than the state that it describes.

If the live history has left no later copy, the other's look just like changes that only the witness had heard of. So the audit after the witness's start corrects its descriptors (`DescriptorCorrection`).
It replaces settings that the topic has never had, and stores a `TailMark` where a segment's end, a whole segment or a topic was taken back. A recovery lists what is marked as orphaned tails.

If the witness returns too late for that audit, and no segment of the second history survives, the first history is all that is left, and it is rebuilt. Its records were acknowledged, and [its retention is paused](255-recovery-brings-back-an-old-retention.md).
A survivor that is itself of the first history is [312](312-survivor-missed-the-rollback.md).

**Test:** `SecondRecoveryTest`, and `SegmentChainTest.segmentsThatAnOperatorGaveUpAreTails`.

**Cost:** two more passes over a topic's segments in a recovery. An audit also asks about descriptors that have no records. Format: a term and a mark in a descriptor, and a term for each topic and range in a vnode's snapshot. Protocol: those, and each topic's settings, in `FindNeededCopies`.

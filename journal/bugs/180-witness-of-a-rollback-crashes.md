# 180. After a volume's late rollback, the sound broker that returns crashes at every start

**Showed:** in the outside check's `snapshot_ambush` (seed 320011), the only broker that had the acknowledged records stopped at both of its starts with `a batch begins at the end of its copy`.
The restored disk went on serving for 105 s after the first, and the cluster did not recover.

**Found by:** the tester who ran the outside checks.

**Cause:** the rollback of [109](109-rollback-without-a-witness.md) takes back Raft entries, so a segment's number was given out again. The witness still had the first segment of that number, and
`CopyFetcher.extend` took it for a prefix of the second. Two such segments with the same start would have been mixed without any error.

**Fix:** a history that follows a rollback begins with a new leader. So each leader numbers the segments of the topics that it has inherited from a random way ahead, of up to 2^27 (`NumberGaps`).
Nothing but chance can tell two histories from the same disks apart, so a number can still repeat: about once in 2^27 late rollbacks, for each segment that was taken back.
The topic remembers the numbers that it skipped (`SkippedSegmentNumbers`). A copy that has one is not discarded, and the audit after its broker's next start lists it as an orphaned tail.
So it does if the rollback takes back the creation of the topic itself, since a later fix of 109.

**Test:** `ReusedSegmentNumberTest`. In its control the rollback takes back only records.

**Cost:** segments' numbers, which show in the HTTP API and in the names of tails, are large after a change of leader. A topic keeps up to 1,024 skips. The gaps halve after each 5,700 leaders that have sealed its segments.
Format and protocol: a field in `FinishSeal`, an item in snapshots, and a field in the answer to `FindNeededCopies`.

# 180. After a volume's late rollback, the sound broker that returns crashes at every start

**Showed:** in the outside check's `snapshot_ambush` (seed 320011), the only broker that had the acknowledged records stopped at both of its starts with `a batch begins at the end of its copy`.
The restored disk went on serving for 105 s after the first, and the cluster did not recover.

**Cause:** the rollback of [109](109-rollback-without-a-witness.md) takes back Raft entries, so a segment's number is given out again, with another start. The witness still has the first segment of that number.
`CopyFetcher.extend` takes it for a prefix of the second, and appends to it. By the code, two such segments with the same start would be mixed without any error.

**Open:** no fix has been tried.

**Test:** `ReusedSegmentNumberTest`. In its control the rollback takes back only records.

**Cost:** none.

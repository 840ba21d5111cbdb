# 116. A tail is dropped unreported if its holder crashed within a second of the rolled-back writes

**Showed:** a follower acknowledged a record, the writer crashed at once, and the follower was restored from a backup that lacked only that record. No tail was listed.

**Cause:** The writer saves its peers' watermarks every 800 ms, so no disk showed the rollback.

**Open:** Every disk is then just as it would be had the follower never got the record, so no audit can tell the two apart. Listing both would need an operator after any power cut under load ([21](21-false-tail-after-disk-loss.md)).
The one fix is for the writer to flush its follower's watermark before each acknowledgment, which is one more fsync in series. It was not built. The guarantees forbid restoring a broker from a backup.

**Test:** `OrphanedTailTest.andThoughTheirHolderCrashedAtOnce` is expected to fail.

**Cost:** none.

# 284. A second recovery cut out segments that the first had adopted

**Showed:** on eight real brokers, with no rollback. A leader died with seals that it had not committed, and was later a recovery's survivor. After a second recovery, 15 of 32 topics lacked acknowledged records, whose three copies were intact.

**Found by:** a tester of the fix of 272, which caused it.

**Cause:** an uncommitted seal had skipped some segment numbers, and the first recovery kept that skip though it adopted segments within it. The second took those for segments of a history that had been taken back.

**Fix:** a skip ends at any segment that a recovery adopts.

**Test:** `SegmentChainTest.andSoDoesTheSkipOfNumbersThatCameWithIt`.

**Cost:** none.

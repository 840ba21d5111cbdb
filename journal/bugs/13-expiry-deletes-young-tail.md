# 13. The expiry of an older segment deleted a young orphaned tail

**Showed:** a tail that was a minute old was listed, but its export failed.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** Retention had each replica delete all its copies below the lowest recorded segment, and a segment that was sealed empty is not recorded.

**Fix:** That of [20](20-dismissed-tail-returns.md). A replica's deletions stop below its lowest possible tail.

**Test:** `YoungOrphanedTailTest`, and `OrphanedTailTest.evenIfItPassesThemWhileTheirHolderIsAwayForDays`.

**Cost:** none.

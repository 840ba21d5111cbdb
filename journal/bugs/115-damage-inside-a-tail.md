# 115. Damage inside an orphaned tail hid the intact records behind it

**Showed:** after one flipped bit in the middle of a tail, its export failed there every time.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The commands took the holder's refusal for a passing failure, and had no way to go beyond it.

**Fix:** `ReadOrphans` answers with no batch where the copy is damaged. `OrphanedRecords` then tries the segment's other named tails, and the next position. The commands fail at the end, with the number of records that they could not read.

**Test:** `DamagedOrphanHolderTest.damageInsideATailCostsOnlyTheRecordsThere` and `OrphanedRecordsTest`.

**Cost:** one request for each damaged record. A `republish` that has passed damage cannot be repeated. A broker that cannot open a file now says `UNAVAILABLE`, not `MOVED`.

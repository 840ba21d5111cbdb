# 11. The repair of a damaged copy destroyed its intact orphaned tail

**Showed:** after a flipped bit in an early record, the tail could not be exported, or was never listed.

**Found by:** the reviewer of storage, for the first list.

**Cause:** A repair filled the new version up to the sealed end, and dropped the damaged one. So did the release of a damaged copy that no segment named.

**Fix:** Only `DamageReporter` releases a damaged version, and only once the vnode has no possible tail in it. The audit measures a copy by its damaged version, from which an export reads.

**Test:** `DamagedOrphanHolderTest`.

**Cost:** the holder reports the damage every 2 s until the tail is discarded. `ReportDamage` carries each copy's end.

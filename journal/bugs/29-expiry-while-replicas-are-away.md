# 29. A cursor that had missed nothing was called expired, after a segment's replicas were away for a minute

**Showed:** A group that had committed everything got `CURSOR_EXPIRED`.

**Found by:** the reviewer of the admitted limits, for the first list.

**Cause:** After a minute without an answer, `ExpiryQueue` set the floor of all keys at the segments' ends.

**Fix:** It waits for as long as any replica is on the roster and out of reach. It gives up only a segment whose copies are all damaged or gone, and still searches the others.

**Test:** `FalseExpiryTest`, and `CursorExpiryTest` for copies that are gone.

**Cost:** While no copy of a split topic's oldest segments can be read, its retention waits until those brokers return, are replaced or are removed.

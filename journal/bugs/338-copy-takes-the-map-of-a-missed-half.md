# 338. The fix of 336 let a restored copy take the map of a missed half

**Showed:** three brokers joined while one of the first three was down. The first three were restored from copied files while the later ones ran on. All the copies took the later map, and no restored topic could be read.

**Found by:** a tester of the fix of [336](336-moved-broker-gets-no-map.md).

**Cause:** with the caller's vote gone, half of an even roster could confirm a map.

**Fix:** that fix was undone. Such a restore is now [declared](../cluster-ids.md); if it is not, the limit of [330](330-snapshot-of-a-broker-that-was-down.md) holds.

**Test:** `MissedAfterReplacementsTest.aDeclaredCopyOfABrokerThatWasDownWhenTheyJoinedTakesNoMap`, with three.

**Cost:** none.

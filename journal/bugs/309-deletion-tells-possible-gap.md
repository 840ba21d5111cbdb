# 309. The deletion of a topic with an offline range told its readers `POSSIBLE_GAP`

**Showed:** 36 of 36 waiting readers were told to skip, though nobody had revived anything. The right answer is `NO_SUCH_TOPIC`.

**Found by:** the outside check.

**Cause:** a deletion ends an offline range by a revival, and the look-ups that this woke were answered before the topic was gone.

**Fix:** while a topic must be deleted, they are told to try again.

**Test:** `OfflineRangeTest.aReaderIsToldOfTheDeletionAndOfNoGap`.

**Cost:** none.

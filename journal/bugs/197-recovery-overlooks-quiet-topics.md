# 197. A vnode's recovery lost whole topics that had intact copies

**Showed:** on real brokers that were old enough to have catalog files, 14 of 20 quiet topics were gone after `cluster recover`, and were not listed as orphans.

**Found by:** a tester of the core.

**Cause:** the sweep asks for the copies after a topic's highest possible number. `CatalogFileSet.rowsAfter` added one to it, which overflowed, so that topic's own rows filled the page and later topics were passed over.

**Fix:** it reads from the given segment, and drops that one.

**Test:** `CatalogFileTest.aListingThatSkipsTheRestOfATopicGoesOnWithTheNext`.

**Cost:** none.

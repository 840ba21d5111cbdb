# 261. A named Java producer called the records before an oversized one too large

**Showed:** three records of two bytes, and then one of 1.1 MB, all failed with `TOO_LARGE`, and again when a successor resent them. The Java client also stored a header with half a surrogate pair as `?`, which could merge two headers.

**Found by:** a tester of the clients.

**Cause:** a named producer's first failure stopped every open record, the earlier ones too, with that failure. Nothing checked a header's text.

**Fix:** an oversized record is refused before it is sent, with those that follow it, and the earlier ones go on. `NewRecord` refuses such a header.

**Test:** `ProducerTest.aNamedProducerStoresTheRecordsBeforeAnOversizedOneAndNoneAfterIt` and `aHeaderThatIsNoTextIsRefused`.

**Cost:** none.

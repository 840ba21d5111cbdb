# 114. A listed tail may end with records that their producer resent, and `republish` stores those twice

**Showed:** a record was in flight when its writer died. Its producer sent it to the successor, and it was also the last of an orphaned tail.

**Cause:** A copy does not say which of its records were acknowledged. It needs a revival or a restored disk, since no other tail is listed.

**Open:** Three ways were reasoned through, and none was built. The producers' table proves nothing, since later records raise a producer's number past the lost ones. Equal contents prove nothing, since two records may be equal.
A search of the later segments for the producer's batches could work, but a batch keeps only its last number, a resend may be batched anew, and it may come a day later. Leaving out a record on a guess would lose it.

**Test:** `OrphanedTailTest.aRecordThatItsProducerResentIsNotAmongThem` is expected to fail.

**Cost:** none.

# 114. A listed tail may end with records that their producer resent, and `republish` stores those twice

**Showed:** a record was in flight when its writer died. Its producer sent it to the successor, and it was also the last of an orphaned tail.

**Cause:** A copy does not say which of its records were acknowledged. It needs a revival or a restored disk, since no other tail is listed.

**Fix:** `republish` searches the later segments for the tail's producers (`ResentRecordSearch`). A batch keeps only its last number, but that bounds the number of each of its records. A record is left out only if
its bound proves it a resend and its contents are equal too, so none is lost on a guess. A producer now keeps the ends of its batches when it resends, which makes the bound decide for each of its own resends.

Some resends are still stored twice: those that come over an hour after the range's first later record, or after the command; and those that a named producer's successor batches with new records while it also writes other ranges.

**Test:** `OrphanedTailTest.aRecordThatItsProducerResentIsNotAmongThem` and `anEqualRecordThatWasAcknowledgedIsStillAmongThem`.

**Cost:** `republish` has the vnode's leader read up to an hour of the range. A resend is not merged into larger batches. Protocol: `FindResent`.

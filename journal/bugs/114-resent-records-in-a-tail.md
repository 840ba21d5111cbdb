# 114. A listed tail may end with records that their producer resent, and `republish` stores those twice

**Showed:** a record was in flight when its writer died. Its producer sent it to the successor, and it was also the last of an orphaned tail.

**Cause:** A copy does not say which of its records were acknowledged. It needs a revival or a restored disk, since no other tail is listed.

**Fix, for a producer's own resends and most by a successor:** `republish` searches the later segments for the tail's producers (`ResentRecordSearch`). A batch keeps only its last number, but that bounds the number of each of its records. A record is left out only if
its bound proves it a resend and its contents are equal too, so none is lost on a guess. A producer now keeps the ends of its batches when it resends, which makes the bound decide for each of its own resends.

The search covers an hour from the range's first later record, and 26 hours if the tail has a named producer, whose successor may come a day later.

**Open:** for some resends by a named producer's successor. Fixes seem possible, and were not built:

- **After the command**, or after those 26 hours. The republished record bears the command's name, so the topic takes the resend for new. The command could first raise the floor of each name in the tail, and the resend would then end as unknown.
- **In one batch with new records, while it also writes other ranges.** The bound is then too high. The stored batch is the same as if the successor had skipped that number and sent an equal record under the next, and leaving that one out would lose it. To tell them apart a batch must store each record's number, which changes the record format.

**Test:** `OrphanedTailTest.aRecordThatItsProducerResentIsNotAmongThem` and `anEqualRecordThatWasAcknowledgedIsStillAmongThem`. `SuccessorsResendTest`, two of whose runs are expected to fail.

**Cost:** `republish` has the vnode's leader read up to an hour of the range, or 26 for a named producer. A producer's id now shows whether it is named, so the hashed ids of an older build do not match. A resend is not merged into larger batches. Protocol: `FindResent`.

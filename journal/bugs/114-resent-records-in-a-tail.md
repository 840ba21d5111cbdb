# 114. A listed tail may end with records that their producer resent, and `republish` stores those twice

**Showed:** a record was in flight when its writer died. Its producer sent it to the successor, and it was also the last of an orphaned tail.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** A copy does not say which of its records were acknowledged. It needs a revival or a restored disk, since no other tail is listed.

**Fix:** `republish` searches the later segments for the tail's producers (`ResentRecordSearch`). An unnamed producer's batch keeps only its last number, but that bounds the number of each of its records. A record is left out only if
its bound proves it a resend and its contents are equal too, so none is lost on a guess. A producer now keeps the ends of its batches when it resends, which makes the bound decide for each of its own resends.

The search covers an hour from the range's first later record, and 26 hours if the tail has a named producer, whose successor may come a day later.

A successor may batch its resend with new records, so a named batch stores each record's number (`NamedOrigin`). It may also resend after the search. So the command first raises the floor of each name in the tail, and seals
the active segments of its keys (`ResendFencing`). Such a resend is then told *unknown*. It cannot be called a duplicate, since the command may yet fail.

**Test:** `OrphanedTailTest.aRecordThatItsProducerResentIsNotAmongThem` and `anEqualRecordThatWasAcknowledgedIsStillAmongThem`. `SuccessorsResendTest`.

**Cost:** `republish` has the vnode's leader read up to an hour of the range, or 26 for a named producer, for which it also needs `admin` on the topic. The floor covers the name's earlier numbers in every range, so a late successor must go on from the number after the tail's last.
A named batch whose numbers have gaps takes about a byte more for each record. A resend is not merged into larger batches. Protocol: `FindResent`, `FenceResends`.
A producer's id now shows whether it is named, so the hashed ids of an older build do not match, and a name's resend would be stored again. At first such data was not refused; the identity file's version has since risen.

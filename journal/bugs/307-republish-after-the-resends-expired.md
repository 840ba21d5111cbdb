# 307. `orphans republish` stored a resent record again, once retention had deleted the resend

**Showed:** a group read a producer's resend, and retention deleted it. The tail with the first copy was then republished, and the group got the record twice. The command said nothing.

**Found by:** a tester of the fix of 286.

**Cause:** the search for resends passed over what had expired, and took "not found" for "not resent".

**Fix:** each step of the search says whether it passed expired records. Unless the record after them is older than the tail, the command stores nothing of that tail, and names `--accept-duplicates`. What is deleted cannot be compared, so the operator must choose.

**Test:** `SuccessorsResendTest.theSearchIsRefusedOnceRetentionHasDeletedTheResend`.

**Cost:** a tail that is older than the topic's retention needs that flag, even if nothing was resent. Protocol: a field of `FindResent.Page`.

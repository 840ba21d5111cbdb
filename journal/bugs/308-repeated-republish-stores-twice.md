# 308. A repeat of `orphans republish` stored its own records again, if a resend had expired in between

**Showed:** the first run left out a resend, and stored the record after it. Retention deleted the resend, and a repeat stored both.

**Found by:** a tester of the fix of 286.

**Cause:** the command names its producer after the last record that it left out, so a search that finds other resends renames the records after them.

**Fix:** that of [307](307-republish-after-the-resends-expired.md): such a repeat is refused, unless the operator accepts duplicates. By reading, the names also change if an unnamed producer's resend arrives between two runs. The first run has then stored that record twice already.

**Test:** 307's, and the tester's script.

**Cost:** 307's.

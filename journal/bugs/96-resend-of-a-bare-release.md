# 96. The resend of a release with no cursor was refused, though it had taken effect

**Showed:** `STALE_GENERATION`, with the outcome *refused*.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** An empty cursor counted as uncommitted.

**Fix:** The outcome of a stale release with no positions is *unknown*.

**Test:** `OutdatedAnswerTest`.

**Cost:** None.

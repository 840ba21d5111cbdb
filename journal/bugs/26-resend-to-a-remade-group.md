# 26. The resend of a commit that took effect was refused once its group had been made again

**Showed:** `UNKNOWN_MEMBER` with the outcome *refused*, for a commit that had been ok.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** `HandoverHistory` compared the old group's cursor with the new group's positions.

**Fix:** It keeps the generation at which its group began. The outcome for an older cursor is *unknown*.

**Test:** `RemadeGroupResendTest`.

**Cost:** A new field in the snapshot of a group.

# 95. A commit was refused while an earlier copy of it could still take effect

**Showed:** After `maxPollInterval` a commit was *refused*, and a copy of it that arrived just afterwards was applied. A caller that bills after its commit would have missed those records.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The library asked whether the cursor was committed while its own leave was still under way.

**Fix:** It first waits until the member has left, and says *unknown* if it cannot find that out.

**Test:** `OutdatedAnswerTest`.

**Cost:** One more request before such a refusal.

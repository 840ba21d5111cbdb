# 111. Python and Node stored records twice if a request was too large after a smaller one had gone unanswered

**Showed:** On a slow link, ten records were stored and the answer was lost. A later request carried them with a record that was too large, and they were stored again.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The fix of [57](57-slow-link.md). After `TOO_LARGE` a producer sent the halves under new numbers, since nothing of that request was stored. But an earlier, smaller attempt might have been.

**Fix:** A record keeps its number whatever happens. `TOO_LARGE` only halves the next request.

**Test:** "A record that is too large has no other stored twice", in `test_progress.py` and `progress.test.js`.

**Cost:** None.

# 112. In an outage, a Python or Node producer took a whole timeout for every few records

**Showed:** With no broker answering, 20 records took 11 timeouts to fail. A full buffer would have held up `flush` and `close` for days.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The fix of [57](57-slow-link.md). Requests that got no answer shrank to 4 KiB, and each had a timeout of its own.

**Fix:** A part that times out fails the rest of its batch, and a batch is as large as it was before.

**Test:** "An outage costs a batch one timeout", in `test_progress.py` and `progress.test.js`.

**Cost:** None.

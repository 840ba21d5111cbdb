# 134. Python's and Node's members handed out records after a suspension of their machine

**Showed:** a delivery that had waited while only the wall clock advanced by 11 s was handed out, though the member had been expelled.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** they measured the 8 s since an answered call by the monotonic clock, which stands still in a suspension. The Java client uses both clocks.

**Fix:** so do they.

**Test:** the tests of a lost session in `test_progress.py` and `progress.test.js`.

**Cost:** one more heartbeat if the wall clock jumps ahead.

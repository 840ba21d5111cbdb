# 149. Two clocks of three that are ahead together delete young records

**Showed:** two brokers' clocks jumped eight days ahead, and a topic with a week's retention lost a record that was seconds old.

**Cause:** retention goes by [the majority's time of day](../clocks-and-the-floor.md).

**Open:** nothing was built. The fix left to try is an age in replicated state that rises only by the leaders' monotonic clocks, and that must agree before a deletion. Records would then stay longer by all the time that the vnode was down.
The tests that skip days by setting the clocks would need another way to do so.

**Test:** `WrongClockTest.twoClocksThatAreAheadTogetherDeleteNothing`, whose second run is expected to fail.

**Cost:** none.

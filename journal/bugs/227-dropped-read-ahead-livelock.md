# 227. A crowd of members that polled with no wait never got another record

**Showed:** 600 members of one Java client polled in turn, with records of 900 KB. After the first round they got none.

**Found by:** a tester of the fix of 215.

**Cause:** [that fix](215-paused-streams-starve.md) drops the batch of the reader that polled longest ago, which in a round is the one that polls next.

**Fix:** the poll after a drop waits for its batch, as a reader's first poll does.

**Test:** `ReadAheadTest.evenIfTheyPollInTurnWithNoWait`.

**Cost:** such a poll may outlast its wait, and in an outage it fails with `UNAVAILABLE` where it would have been empty.

# 14. A subscriber that was cut off handled its old keys for minutes, beside their new holder

**Showed:** With a backlog, the expired member began 19,067 of 20,000 records after the takeover.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** The client had no session timeout of its own. It handed out its whole buffer until a coordinator said `UNKNOWN_MEMBER`.

**Fix:** `MemberSession` notes when its last answered heartbeat or sync was sent. From 8 s after that, polls give no record and a subscription begins no handler, until the coordinator answers again. That is under the 8.5 s which a new coordinator allows. Python and Node have no buffer, but a delivery can wait for a frozen process: they confirm the session before they hand out a late one. It is a timeout, so it is no fence: commits remain that.

A review found two holes. A coordinator that had been paused and deposed answered the heartbeats that had waited for it, and so gave the member 8 s more. After a stall it now confirms nobody until a ReadIndex round has succeeded (`LeaderStalls`). And the monotonic clock stands still while a machine is suspended, so Java counts the 8 s by the time of day too.

**Test:** `CutOffSubscriberTest`, `test_progress.py` and `progress.test.js`.

**Cost:** A member whose coordinator does not answer for 6 to 8 s gets no records meanwhile, even by permit. So may one whose clock is set forward, until its next heartbeat.

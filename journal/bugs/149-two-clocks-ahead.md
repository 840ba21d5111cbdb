# 149. Two clocks of three that are ahead together delete young records

**Showed:** two brokers' clocks jumped eight days ahead, and a topic with a week's retention lost a record that was seconds old.

**Found by:** the authors of the documents, which admitted it.

**Cause:** retention goes by [the majority's time of day](../clocks-and-the-floor.md).

**Fix:** a segment must also be old by its vnode's uptime (`VnodeClock`), which only the leaders' monotonic clocks raise. A leader saves it in Raft at doubling intervals, so that short terms add up too (`LeaderUptime`).
The time of day must still agree, so one fast monotonic clock deletes nothing either. The same jump made a topic forget its producers' names, and store a resend twice. They now age by the time of day less its jumps.

**Test:** `WrongClockTest.twoClocksThatAreAheadTogetherDeleteNothing`, and the three tests after it. The tests that skip days now use the simulator's `Clock.skip`, which raises both clocks.

**Cost:** records and names stay longer by the time that their vnode had no leader, and by up to 10 minutes for each change of leader. A leader whose monotonic clock is slow delays retention.
A cluster that was off for a week frees nothing at its start, unless the retention is lowered. An idle vnode writes a Raft entry every 10 minutes. Format: a second date for each sealed segment, a command and a snapshot item.

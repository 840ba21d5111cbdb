# 31. One wrong clock made a range forget a producer's name, so a resend was stored twice

**Showed:** the vnode leader's clock was stepped an hour ahead and back 26 times, and a name was forgotten within a minute.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** each seal aged the producers by the leader's own clock, and only its steps forward counted.

**Fix:** `ProducerExpiry` dates and expires producers by the time that a majority of the vnode's replicas agree on, as retention does. A date in the future is brought back.

**Test:** `NameUnderAWrongClockTest`, and `ProducerBudgetTest.datesFromClocksThatWereFarAheadDoNotKeepNamesForEver`.

**Cost:** a Raft entry every ten minutes in a vnode that has producers. If a majority of the clocks jump a day together, names expire at once; a producer that is under way is then told *unknown*.

# 260. A broker whose standard error blocked hung, and its clients never left it

**Showed:** on real brokers, one's log went to a pipe that was not read. Three of eight topics had no produce, commit or delivery for as long as that lasted, though their vnodes had new leaders.

**Found by:** the tester who ran the outside checks.

**Cause:** there were two. A loop wrote its own lines, and so blocked. And while the control loop was stuck, the data loop echoed clients' pings, so they kept their routes and waited for answers.

**Fix:** a thread of its own writes the log, and a loop waits for it at most 0.1 s, or 1 s for an error (`StallProofLog`). While the control loop is stuck for any reason, the data loop answers its clients' requests with `NOT_LEADER` (`ControlStallGuard`).
With only the second fix, the same script's longest wait was 1.0 s.

**Test:** `StallProofLogTest` and `ControlStallGuardTest`. The simulator has no stuck loop, so only that script ran the two parts together.

**Cost:** beyond 10,000 unread lines, those of the audit log too are dropped and counted. An operator's own Logback file gets no such thread.

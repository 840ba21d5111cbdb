# 191. While a minority leads a vnode, its clients retry in a storm

**Showed:** on nine brokers with 19,000 groups, a cut of two for 16 s once drew up to 100,000 look-ups and refusals a second. It comes whenever the two hold a vnode's majority.
`workloads/cut-of-two.json` drew 350,000 to 650,000 for each cut. On the simulator 1,200 groups drew 5,000 a second for as long as it lasted, five times their usual produces and commits.

**Found by:** a run of the benchmark; a developer reproduced it.

**Cause:** the vnode keeps its leader, which refuses everything as `MINORITY`. The client looks the leader up, and after 250 ms a replica names the same one. Every waiting call goes to it, is refused, and waits for the next look-up. Since the route has changed each time, no call ever backs off.
Before the brokers know of their minority, `QuorumGate` refused at once, as fast as clients' first retries.

**Fix:** a broker in a minority holds such a look-up for 3 s, and answers within 250 ms of the heal. The gate pauses for 250 ms after a refusal.
The real run now draws 120,000 to 290,000 for each cut. The simulated one draws 1,100 a second, about two for each group that waits, and half of those are for segments. One second of 5,200 remains, as the brokers learn of the cut.

**Two other things in that run were no hang.**

- *A commit that never ended* was the scoring's mistake. The schedule had crashed or frozen its member while the commit waited for the heal. Such a commit is now timed until then (`MeasurementWindowsTest`), and the run has none left.
- *Ten seconds to settle* are a session's timeout. A minority expels nobody, and its time does not count against members. So the keys of one that crashed during the cut move 10 to 13 s after the heal. With no churn, every wait ended within 1.2 s of the heal on the simulator, and within 5 s on saturated real brokers.
  With churn, a few waits there ran on into the next cut, and one lasted 50 s. That fits a group that loses a second member, but was not traced.

**Test:** `RetriesDuringACutTest`.

**Cost:** after a first `MINORITY`, a client's other calls to that vnode wait up to 3 s for theirs, even those that a minority serves.

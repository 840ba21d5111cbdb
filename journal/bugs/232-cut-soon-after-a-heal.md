# 232. A broker that is cut off within seconds of a heal stalls produces for over 2 s

**Showed:** on three real brokers, six cuts that came 1 or 2.3 s after a heal each stalled a Java producer for 2.1 to 2.4 s. Other cuts stalled it for 0.6 to 0.9 s. No answer was wrong.

**Found by:** the tester who ran the outside checks.

**Cause:** by the logs and the code, a heal looks like late answers, so `FailureDetector` doubles its timeouts for 4 s, and ignores a watcher's report meanwhile.

**Open:** no fix has been tried. The doubling is what ended [the collapse under congestion](../congestion.md), so a fix must tell a heal from a slow network.

**Test:** `CutAfterAHealTest`, whose cut 1 s after the heal is expected to fail.

**Cost:** none.

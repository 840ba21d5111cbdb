# 232. A broker that was cut off within seconds of a heal stalled produces for over 2 s

**Showed:** on three real brokers, six cuts that came 1 or 2.3 s after a heal each stalled a Java producer for 2.1 to 2.4 s. Other cuts stalled it for 0.6 to 0.9 s. No answer was wrong.

**Found by:** the tester who ran the outside checks.

**Cause:** a dial that began during the partition is answered only after the heal. `FailureDetector` took that for a slow network, and waited four or eight times as long for the next 4 s.

**Fix:** a late welcome is followed by a ping. If its echo is prompt, the dial's delay is forgiven. On a [congested network](../congestion.md) the echo is late too, and the timeouts stay long. A peer that is back within 3 s still doubles them once.
The same script then gave 0.7 to 0.8 s at three such cuts.

**Test:** `CutAfterAHealTest`. `CongestedNetworkTest` is its control.

**Cost:** one ping after a slow dial.

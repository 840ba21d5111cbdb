# 220. With ten brokers or more, one cut link could stop a bare majority

**Showed:** five of eleven real brokers were dead, and the link between the two survivors of one row was cut. No topic took a record while the cut lasted, though four brokers reached all six.

**Found by:** a tester of the fix of 83.

**Cause:** [the gate](83-first-seconds-of-a-minority.md) heard a row only through one relay.

**Fix:** before it refuses, it asks directly those that a relay missed and that gossip holds to be alive.

**Test:** `QuorumOfRowsTest.soDoTheyThoughLinksWithinTheirRowsAreCut`.

**Cost:** a fresh minority may take one more timeout to refuse.

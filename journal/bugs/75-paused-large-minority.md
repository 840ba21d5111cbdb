# 75. Above 13 brokers, a paused broker of a minority took records long after the cut

**Showed:** ten brokers of 21 acknowledged a record 10 s after the cut, against the promised 5. So did a paused broker in the half of a tie that lacks the root.

**Cause:** a woken broker renewed its `MajorityProof` when half of a sample of twelve answered, and drew samples until one passed.

**Fix:** only a quorum of the whole roster renews the proof. A broker of a large cluster asks three of the twelve first brokers to count for it, since whoever reaches a broker with a quorum is on its side.
Askers share a count, so trouble everywhere costs pings in proportion to the brokers. A sample with a margin was the other choice: with a zone lost, every broker would have needed to ping a hundred others.

**Test:** `LargeMinorityTest`, `MajoritySamplerTest.oneThatWakesInTheOtherHalfNeverServes`.

**Cost:** a new request, `CountRoster`. A woken broker of a large cluster refuses for two round trips, and not one. Each broker's death makes every broker ask for a count once or twice.
Among 400 simulated brokers, when one or a third were cut off, none of the rest refused, and none sent over 150 KB a second. See [76](76-congested-minority.md) too.

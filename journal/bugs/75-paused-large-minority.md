# 75. Above 13 brokers, a paused broker of a minority took records long after the cut

**Showed:** ten brokers of 21 acknowledged a record 10 s after the cut, against the promised 5. So did a paused broker in the half of a tie that lacks the root.

**Found by:** the reviewer of the admitted limits, for the first list.

**Cause:** a woken broker renewed its `MajorityProof` when half of a sample of twelve answered, and drew samples until one passed.

**Fix:** only a quorum of the whole roster renews a proof that has run out. A broker of a large cluster asks three of the twelve first brokers to count for it, since whoever reaches a broker with a quorum is on its side.
Askers share a count, so trouble everywhere costs pings in proportion to the brokers. A sample with a margin was the other choice: with a zone lost, every broker would have needed to ping a hundred others.

At first every suspicion made every broker ask, so one pause of 1 s cost 9,160 frames among 400 brokers. Now up to one broker in fifty may be missing without a count, and a counter that has no doubt
answers with [its own twelve probes](76-congested-minority.md), unless the asker's proof has under 1 s left. The asker's proof then ends when the counter's would, so it is late only if the counter is. That pause costs about 800 frames.

**Test:** `LargeMinorityTest`, `MajoritySamplerTest.oneThatWakesInTheOtherHalfNeverServes`. `TenfoldClusterTest` holds the cost.

**Cost:** a new request, `CountRoster`. A woken broker of a large cluster refuses for two round trips, and not one. Once over one broker in fifty is missing, each further death or suspicion makes every broker ask for a count once or twice.
Among 400 simulated brokers, when one or a third were cut off, none of the rest refused, and none sent over 150 KB a second. See [76](76-congested-minority.md) too.

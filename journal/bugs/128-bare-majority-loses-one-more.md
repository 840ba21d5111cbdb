# 128. With nearly half of the brokers down, the loss of one more left a minority serving after 5 s

**Showed:** 31 brokers of 61 were up, at round trips of up to 0.8 s, and one was cut off. Up to 17 of the other 30 still served after 5 s, and the last until 5.9 s.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a hole in the fix of [76](76-congested-minority.md). Only the living are probed, so nearly every probe was answered, and carried the proof forward. The one suspicion came late, since a slow network stretches the indirect probes.

**Fix:** while gossip holds under five eighths of the roster to be alive, probes carry no proof, for the broker itself or for one that asks it. Only a count does.

**Test:** `NearlyEvenSplitTest.aBareMajorityThatLosesOneMoreStopsWithinFiveSeconds`.

**Cost:** for as long as so many are down, each broker asks for a count about every 2 s. None of the bare majority refused for it in these runs.

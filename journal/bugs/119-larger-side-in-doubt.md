# 119. On a slow network, the larger side of a nearly even split took itself for a minority for over ten seconds

**Showed:** at round trips of up to 0.8 s, 83 brokers of a side of 101 (in 201) answered `MINORITY`, and the last until 26 s after the cut.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** such a side needs the answer of every one of its brokers, and a count dropped those that came after its 0.7 or 1.4 s. A ping that must first dial takes longer. The next count waited until one of the few slow brokers was hailed, among the many that were gone.

**Fix:** a count still decides when its patience ends, but answers that come within 3 s of the ping complete it, and undo that verdict. The `MajorityProof` bounds a real minority as before.
In the same run 17 brokers are mistaken at worst, and none after 14 s. So a few still refuse for some seconds on such a network.
The longest mistakes were samples that erred, some twice running. So where gossip has found a bare quorum, a sample no longer gives a verdict of minority, and everybody is asked.

**Test:** `NearlyEvenSplitTest.theLargerSideDoesNotTakeItselfForAMinorityForLong`.

**Cost:** none.

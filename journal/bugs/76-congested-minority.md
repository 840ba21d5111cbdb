# 76. A minority on a congested network took records after 5 s

**Showed:** with round trips of up to 0.8 s, ten brokers of thirty acknowledged records 5.1 s after the cut. So did all 100 of a side of 201, at round trips of up to 0.4 s.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** the detector's silence extended the `MajorityProof`, which assumed that it needs under 4 s. Its waits add up to more.

**Fix:** silence proves nothing now. The proof is carried forward to the first of the last twelve probes, and only while none has failed and gossip has missed nobody more, or at most one broker in fifty. Otherwise it takes [a count](75-paused-large-minority.md).
So a broker is late only if twelve probes in a row stay on its own side, and in those 2.4 s it hears of no suspicion that leaves more than that missing. Below fifty brokers any suspicion is enough, and at 400 it takes nine.

**Test:** `CongestedMinorityTest`, `NearlyEvenSplitTest`.

**Cost:** none when idle. At round trips of up to 0.8 s, gossip's frames double, to about 45 a second for each broker ([results](../results/nearly-even-split.txt)).
Where round trips pass about 2 s, no count is fresh enough, and a majority refuses too. It was not measured on real brokers at scale.
When round trips jump to 0.8 s, about a third of 201 simulated brokers refuse for 0.1 s each, within the first 3 s.

# 190. In a large cluster, one round of the root's planning outlasts an election's timeout

**Showed:** with 400 brokers and 4,096 vnodes, `ReplicaPlanner.plan` took 1.0 s of CPU while a zone was lost, and 4.7 s after the cluster had doubled. With 1,600 vnodes it took 0.3 and 1.6 s, and with 400 up to 0.3 s.
It runs on the control loop every 200 ms, and followers elect another leader after 500 ms. So the root's leader would lose every group that it leads, and each successor would do the same, for as long as the cause lasted.

**Found by:** a reviewer of Raft, who suspected it; a developer timed it.

**Cause:** each replica that needed a place was weighed against every broker, and each broker that had too few against every replica. That was so even where the zone rule allowed no move, and so in every round.

**Fix:** a round begins no search once it has weighed 20,000 choices, and leaves the rest to later rounds. Whether a zone has room is asked once for the zone, and is not counted, so that hopeless searches cannot use up every round.
At 4,096 vnodes the median round now takes 13 to 76 ms, in [ten cases](../results/scale/planning.txt). The longest of all took 394 ms, on cores that other work had saturated.

**Test:** `PlanningAtScaleTest` counts a round's work, and shows that repairs and balancing still finish. No 400 real brokers were run. On 15 with 1,600 vnodes, [no turn took 0.25 s](../results/scale/many-vnodes.txt) after a zone was killed.

**Cost:** a large change is planned over more rounds: some hundreds for a doubling at 4,096 vnodes, and a dozen at 400.

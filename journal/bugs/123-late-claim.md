# 123. A late copy of a producer's claim stopped its name in a topic that had been made again

**Showed:** In the outside check, seed 281703, a named HTTP producer had stored numbers 0 to 3 in a new topic. Number 4 then got `CONFLICT`, "has gone on to later sequence numbers", at every broker until the run ended, almost five minutes later.

**Found by:** the tester who ran the outside checks.

**Cause:** `ClaimName` names its topic, but not the topic's id. A gateway had claimed number 12 in an earlier topic of that name, at a leader that was paused and cut off, and had then succeeded elsewhere.
By the timing, TCP delivered the first copy 27 s later, when that broker led again. It raised the name's floor over numbers that the producer had yet to send, and a floor lasts as long as the name. [Bug 25](25-late-join.md) was the same for joins.

**Fix:** A claim must quote its topic's id, which the producer asks for first (`IdentifyTopic`) unless its caller gave one. Kafka's names outlive their topic, so their claims need none.

**Test:** `LateClaimTest`. In its control the claim arrives before the deletion.

**Cost:** A new request, and a round trip to the vnode when a named Java producer or HTTP request begins.

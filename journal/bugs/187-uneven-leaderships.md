# 187. With hundreds of brokers, leaderships could differ by two

**Showed:** in the planner, with 399 brokers in three zones, after one was lost and replaced. Promise X25 says that they are within one of each other. With 99 brokers they were.

**Found by:** the authors of the documents, which admitted it.

**Cause:** a leadership is shifted along a path of at most eight brokers that share vnodes, and the nearest broker with too few may be further away. Without that bound, 171 elections at once had stalled deliveries for 2.2 s (c831057c).

**Fix:** if there is no such path, `LeaderBalancer` makes one. The broker with too few takes a replica of one of the other's vnodes, and gives one of its own to the broker that it displaces, so no share changes.
In 150 random plans of up to 300 brokers, with four replacements each, the planner always came to rest with even leaderships. It was not run on hundreds of real brokers.

**Test:** `ReplicaPlannerTest.leadershipsAreEvenAfterAReplacement`. `aBrokerThatJoinsALargeClusterCostsAFewElections` still holds.

**Cost:** two more moves of a vnode's replica for each such leadership, and up to four more partners for each of two brokers.

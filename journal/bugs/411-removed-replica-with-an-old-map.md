# 411: the status allowed a second restore while the first disk could still vote

**Fixed.** A restored voter was removed by a move, but its broker had not yet got the map that ends the move, and still ran the replica. `underReplicated` was 0.
A second disk that was then restored to before the move could revive the old voters with it, and lose commits. The Raft fuzzer found that in 3 of 280,121 seeds; it was not seen on brokers.

The root now counts as short of a replica until every serving broker has answered with its map's epoch. A broker that is lost is not asked: it must not return with a restored disk while another disk is restored.

Test: `OutdatedMapTest`.

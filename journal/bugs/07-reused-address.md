# 7. A cluster captured strangers at a reused address, and moved its data onto them

**Showed:** Three empty brokers, whose seeds named only each other, joined another cluster. Emptying them cost it half of its vnodes.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** A cluster hails the addresses at which its brokers once were, and a broker with no cluster adopted the map of whoever pinged it.

**Fix:** A first map must come from a seed, or its roster must have this broker's id and address (`GossipMessenger.adopt`).
At first it was also enough to have met one of the roster's brokers while neither had a cluster. A review showed that a new broker whose seeds still named the reused address then captured the strangers.

**Test:** `ReusedAddressTest`.

**Cost:** A broker that is not a founder joins only once one of its own seeds has the cluster.

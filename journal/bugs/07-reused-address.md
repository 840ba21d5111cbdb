# 7. A cluster captured strangers at a reused address, and moved its data onto them

**Showed:** Three empty brokers, whose seeds named only each other, joined another cluster. Emptying them cost it half of its vnodes.

**Cause:** A cluster hails the addresses at which its brokers once were, and a broker with no cluster adopted the map of whoever pinged it.

**Fix:** A first map must come from a seed, or its roster must have this broker's id and address, or a broker that it met while neither had a cluster (`GossipMessenger.adopt`).

**Test:** `ReusedAddressTest`.

**Cost:** None.

# 336. The fix of 318 kept the map from a moved broker, so one lost disk stopped the cluster

**Showed:** a broker's files were moved while all its peers were replaced. Then one of the four disks was lost. The moved broker never got the map, and no vnode had a leader.

**Found by:** a tester of the fix of [318](318-copy-takes-a-missed-brokers-map.md).

**Cause:** most serving disks had to confirm the map, and the broker that asked for it counted as one that lacks it.

**Open:** a fix gave the caller no vote. It passed on real brokers, but then exactly half of a roster could confirm a map, which loses a restore ([338](338-copy-takes-the-map-of-a-missed-half.md)). It was undone, since that is worse.
The way out is to start empty brokers with the ids and addresses of the removed peers.

**Test:** `MovedWhileAwayTest` is expected to fail.

**Cost:** none.

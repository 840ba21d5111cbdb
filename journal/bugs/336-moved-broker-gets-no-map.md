# 336. The fix of 318 kept the map from a moved broker, so one lost disk stopped the cluster

**Showed:** a broker's files were moved while all its peers were replaced. Then one of the four disks was lost. The moved broker never got the map, and no vnode had a leader.

**Found by:** a tester of the fix of [318](318-copy-takes-a-missed-brokers-map.md).

**Cause:** most serving disks had to confirm the map, and the broker that asked for it counted as one that lacks it.

**Fix:** the caller has no vote. One that a peer knows to be behind is refused before that.

**Test:** `MovedWhileAwayTest`.

**Cost:** none.

# 336. The fix of 318 kept the map from a moved broker, so one lost disk stopped the cluster

**Showed:** a broker's files were moved while all its peers were replaced. Then one of the four disks was lost. The moved broker never got the map, and no vnode had a leader.

**Found by:** a tester of the fix of [318](318-copy-takes-a-missed-brokers-map.md).

**Cause:** most serving disks had to confirm the map, and the broker that asked for it counted as one that lacks it.

**Fix:** a moved broker is an ordinary one, and needs no confirmation. A restore's copies are told apart by [their new cluster id](../cluster-ids.md).
An earlier fix gave the caller no vote, and was undone ([338](338-copy-takes-the-map-of-a-missed-half.md)).

**Test:** `MovedWhileAwayTest`.

**Cost:** copied files that are not declared share the limit of [330](330-snapshot-of-a-broker-that-was-down.md).

# 318. A copy took the map of a missed broker that was never stopped

**Showed:** after a backup of three brokers, a disk was replaced and two brokers joined. The three were restored while the two ran on. The copy of the replaced disk took their map, they acknowledged records that the restored cluster never had, and restored topics stayed dead.
If the root had been recovered since the backup, one missed broker was enough. It never stopped, and said that it was ready.

**Found by:** a tester of the fix of [289](289-missed-brokers-use-the-copies.md).

**Cause:** the fix of [194](194-missed-broker-after-replacements.md) gives a map to a disk that has left only while most disks are up, and asked gossip. But a copy is up under the id of the disk that it replaces, and a disk that has just stopped seems up too.
And `RestoredRootCheck` compared rosters only within an era.

**Fix:**

- A broker that pulls a map says whether its own map knows the peer, and whether it shows signs of being a copy. To such a copy, or to a disk that has left the roster, a stranger gives its map only after asking the serving disks. Most must answer that they have that map or a later one, and not be behind (`MapConfirmation`).
- A broker with no working cluster also stops if it finds a root with a majority that is from before its own root's recovery, and does not use its disk.

A snapshot of a disk that is still on the missed brokers' roster, and that they never saw, is [330](330-snapshot-of-a-broker-that-was-down.md).
Until they stop, in about ten seconds, missed brokers that are most of a vnode can still create topics, which the restored cluster never has.

**Test:** `MissedAfterReplacementsTest`.

**Cost:** new fields in `PullMap`, and one request to each serving broker for such a pull. Such a disk gets no map from a stranger while half of the other's serving disks are down or lack it.
It caused [335](335-stand-ins-stop-when-lost-machines-boot.md) and [336](336-moved-broker-gets-no-map.md).

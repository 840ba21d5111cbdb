# 130. A root that had lost its majority for good could not be rebuilt

**Showed:** with three of the root's five disks gone, or two of three, no broker ever joined or was replaced again, no vnode was repaired, and no token could be revoked. It was part of [43](43-lost-vnode.md).

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** only the root's own log can change its voters, and that needs the old majority.

**Fix:** `keel cluster recover root --accept-loss` (`RootRecovery`). It needs no surviving replica, since every broker saves a map before it acts on it, and keeps the list of tokens.

- **One recovery wins.** Most of the roster, and every broker that gossip holds to be up, durably promise a new *era*, which is the high half of an epoch. They then take no map or move of an earlier one.
  Without the promise, a broker that died with its recovery's map on disk could return and undo the next.
- **It keeps all that those brokers have acted on.** That is the latest map, and any move or split that reached a Raft log ahead of its map. It merges their tokens, and the revocations in the root's unapplied entries.
- **Nothing is used twice.** Epochs, the root's terms and incarnations, vnode ids and token ids all jump. The skipped token ids count as revoked.
- **The old root is fenced.** Its incarnations have ended, and Raft messages from an earlier era are dropped. A broker that returns follows the new root, with its data. If it has a move or a split that nobody else
  knew, it stops and keeps its files (`LostOrders`). A revocation that only it knew spreads.
- **No removed broker comes back.** The table of removals is lost, so a broker that is off the roster joins only after a restart.

What only the silent brokers knew is lost, and the command says so. A revocation among that had not yet taken effect on any broker that is left.

**Test:** `RootRecoveryTest`, `RootRecoveryOfLateOrdersTest`, and `LostDisksIT` on real brokers. `RecoveryTest` covers the forcing of voters.

**Cost:** new fields in the identity file, the cluster map, gossip and each Raft message. A recovery that is begun freezes the map until one is finished, even if the old root returns.

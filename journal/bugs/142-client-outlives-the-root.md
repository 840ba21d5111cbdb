# 142. A client that outlived every replica of the root never found the root again

**Showed:** after all five had been replaced, a running client's calls about tokens failed with `UNAVAILABLE`.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** they, and the split of one vnode, found the root by the client's first view of the cluster. A refresh of routes does not renew that.

**Fix:** they fetch a fresh view, as the other calls to the root do.

**Test:** `RootRecoveryOfLateOrdersTest.aClientThatOutlivesEveryReplicaOfTheRootFindsTheNewOnes`.

**Cost:** one more request for each such call.

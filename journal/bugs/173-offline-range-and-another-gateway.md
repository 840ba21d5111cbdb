# 173. An offline range stopped every key of a member that had changed gateways

**Showed:** on the simulator. A member fetched a record, two of its range's replicas died, and the member went on through another gateway, as it must if its own was one of the two.
Every fetch and commit with its cursor then failed as `UNAVAILABLE`, also for healthy topics. Two lost replicas should take only their own range's keys offline (D10).

**Found by:** a reviewer of the fixes.

**Cause:** a gateway has neither a cached position nor a [signed end](104-commit-from-the-future.md) for what another one delivered. So the topic was asked, and it needed the range's writer.

**Fix:** the member's cursor carries the signed ends. At first the surviving copy vouched for its positions, which was [200](200-forged-cursor-in-an-offline-range.md).

**Test:** `SignedEndTest.anOfflineRange*`.

**Cost:** that of 200.

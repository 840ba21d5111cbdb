# 292. Under a token without `describe:cluster`, the status reported a false outage

**Showed:** on a healthy cluster, `keel cluster status` said that no vnode had a leader. `keel orphans` called a tail missing, though the token had the documented rights on its topic.

**Found by:** a tester of the operator's tools.

**Cause:** the status took every failure of its questions for silence, `FORBIDDEN` too. A drain's progress and a search did the same. And `keel orphans` looked tails up in the status.

**Fix:** all three fail if they are denied. `keel orphans` asks the topic's own vnode, with the right to describe that topic.

**Test:** `AccessRightsTest.aMissingRightIsNotTakenForAnOutage`.

**Cost:** protocol: `ListOrphans`.

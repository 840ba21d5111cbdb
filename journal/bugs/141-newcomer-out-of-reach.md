# 141. A move waited for ever if its newcomer was fit by gossip but out of the leader's reach

**Showed:** with one link cut, between a vnode's leader and the broker that was to replace a lost replica, the vnode stayed at two replicas, though eight other brokers would have done.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the root called a move off only if gossip found the newcomer unfit.

**Fix:** the leader reports a newcomer that has not answered it for 60 s. The root calls the move off if another broker would do, and puts that one last for this group until a move has been made.

**Test:** `NewcomerOutOfReachTest`.

**Cost:** a field in the reply to `MoveReplica`.

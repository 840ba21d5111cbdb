# 51. A full broker with a long backlog was never told to delete anything

**Showed:** two minutes after a topic was deleted, a full broker with 2,500 copies to complete still held it.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** `ReplicaTaskRunner` began again at the head of the queue in each round, and never reached the deletion at its tail.

**Fix:** deletions have a queue of their own ([49](49-repair-beside-a-dead-vnode.md)), and the runner finishes a pass over a queue before it begins another.

**Test:** `DeletionOnAFullFollowerTest`.

**Cost:** none.

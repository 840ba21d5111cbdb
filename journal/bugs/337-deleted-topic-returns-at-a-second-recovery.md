# 337. After the fix of 326, a deleted topic could return at a second recovery

**Showed:** a holder and the vnode's survivor both missed a deletion. The holder returned after the recovery. Then the other holders were lost, and a second recovery brought back 9 of 60 deleted topics.

**Found by:** a tester of the fix of [326](326-recovery-believes-higher-taken-back-terms.md).

**Cause:** that fix no longer has such a topic's copies deleted, but lists them. It listed only those of the brokers that it could ask, so the absent holder's stayed unseen.

**Fix:** the copies that the survivor knew to be on absent brokers become possible tails too. Their audit lists and marks them, and a recovery rebuilds no topic from marked copies. By reading, a copy of a segment that the survivor never heard of is still not listed.

**Test:** `HolderOfADeletedTopicTest`.

**Cost:** more tails for the operator to discard.

# 70. Producer ids with one hash code stopped the control loops

**Showed:** No group could be joined for 54 s, after 17,000 producers of another topic had sent a record each.

**Found by:** the reviewer of security, for the first list.

**Cause:** As in [65](65-colliding-keys.md), but for `ProducerId`, whose tables every replica decodes from Raft entries.

**Fix:** `ProducerId` is `Comparable`.

**Test:** `MapKeysTest`, which replaces `CollidingProducersIT`.

**Cost:** none.

# 172. After a vnode's recovery, the resend of a name that the survivor lacks is stored twice

**Showed:** a named producer began while the survivor was behind, or no replica survived. After the [recovery](43-lost-vnode.md) its successor sent a stored record again, which was stored again.

**Cause:** only the vnode knows a name. Batches bear a one-way hash of it and of a random incarnation, so the copies cannot say whose they are, and the name passes for a new one.

**Open:** nothing has been built. Two small fixes were worked out and dropped. To refuse every new name for a day stops producers that had no part in it. To keep half of the hash for the name lets one owner forge another's identity
with about 2^33 hashes, where it now takes 2^64. What is left to try is to store the name in each batch, or beside each copy with its last number, and to read those back in the recovery.

**Test:** `StaleSurvivorTest.aNamedProducersResendIsNotStoredTwice`, whose run with an unknown name is expected to fail.

**Cost:** none.

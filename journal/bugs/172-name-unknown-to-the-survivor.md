# 172. After a vnode's recovery, the resend of a name that the survivor lacks is stored twice

**Showed:** a named producer began while the survivor was behind, or no replica survived. After the [recovery](43-lost-vnode.md) its successor sent a stored record again, which was stored again.

**Found by:** a reviewer of the fixes of recovery.

**Cause:** only the vnode knows a name. Batches bear a one-way hash of it and of a random incarnation, so the copies cannot say whose they are, and the name passes for a new one.

**Fix:** a writer stores the name after each named batch's records (`NamedOrigin`). The recovery reads the last 25 hours of the segments that the survivor lacks, and gives each name that it does not know a floor above its last number.
The resend is then told *unknown*, as that of a known name is. A descriptor says whether the topic had any names, so a topic without them is not read.

A Kafka producer renumbers its other batches after such an answer, and [their notes](102-batch-in-flight-stored-again.md) were lost with the vnode, for a known name too. So after a recovery the first batches of its next five epochs fail, unless a batch has been noted since.

**Test:** `StaleSurvivorTest.aNamedProducersResendIsNotStoredTwice` and `norIsOneInAnActiveSegment`; `IdempotentProduceTest.andThoseFromBeforeARecoveryOfTheVnode`.

**Cost:** 12 bytes and a copy in memory for each named batch. With no survivor, the recovery reads a day of each topic that has named producers, while its vnode serves nothing.
Up to five batches of a Kafka producer can fail though they are new. The formats of a batch, a descriptor and a finding changed.

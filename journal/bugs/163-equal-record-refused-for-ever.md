# 163. A Kafka producer that sent an equal record after a failure was refused for ever

**Showed:** on the simulator, an application that sets its own timestamps, and sends each failed record again, was refused in 99 epochs of 99. The record need never have been stored, since it is noted first.

**Found by:** a reviewer of the fixes of the Kafka listener.

**Cause:** the fix of [102](102-batch-in-flight-stored-again.md) fails a new epoch's first batch if it has a noted record. Each failure begins another epoch, and only a batch that is admitted pushes a note out.

**Fix:** nothing tells such a record from a renumbered one. But each refusal that a producer hears ends one of the five batches that it could repeat. So after twenty epochs with no new note, the vnode's leader admits the batch (`LastingRepeats`).

**Test:** `IdempotentProduceTest.anEqualRecordIsNotTakenForARepeatForEver`, and `aRepeatWhoseRefusalsAreLostFailsEachTime`.

**Cost:** such an application still sees twenty failures first, or thirty since [193](193-unacknowledged-at-an-old-leader.md). A producer that misses over fifteen refusals, each while another of its records times out, could have a repeat stored.

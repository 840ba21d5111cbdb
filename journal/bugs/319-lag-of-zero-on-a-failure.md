# 319. A group that could not read was said to have a lag of exactly 0

**Showed:** on the simulator, a [late rollback](109-rollback-without-a-witness.md) took back a topic's records, and not the commit of a group in another vnode. Its committed cursor was refused, and records piled up. A description of the group gave a lag of 0, which was not marked as estimated.

**Found by:** a reviewer, by reading.

**Cause:** every lasting failure of a measurement, but for a denied access, was taken for a deleted topic. The metrics' sampler did the same.

**Fix:** only `NO_SUCH_TOPIC` means no lag. Any other failure fails the description, and a refused cursor's message names the topic. The sampler keeps its last figure, as when a topic does not answer.

**Test:** `LagAfterALateRollbackTest`, for the description.

**Cost:** such a group cannot be described until it or that topic is deleted.

# 22. A member whose topic was made again was told `NO_SUCH_TOPIC` for ever

**Showed:** A member with uncommitted records moved to another gateway after its topic was deleted and made again. Every fetch and commit from its cursor got `NO_SUCH_TOPIC`, and it kept its keys.

**Found by:** the tester who ran the outside check, for the first list.

**Cause:** A gateway asks the topic whether a cursor that it has not seen is acknowledged. It asked by the old id, and passed the refusal on. No stream was opened, so the coordinator never looked at the topic again.

**Fix:** A deleted topic has no record to skip, so the check passes (`AcknowledgedPositions`). Every gateway then does what the first one did.

**Test:** `RemadeTopicTest`.

**Cost:** None.

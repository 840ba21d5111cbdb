# 138. A seal's copy used up a full broker's reserve, so that no topic on it could be deleted

**Showed:** a simulated run filled every disk and restarted the brokers. A writer alone had a batch of 260 kB. Its seal copied that to both followers, whose journals then waited for space for ever,
so they answered no fence and deleted nothing. At the usual sizes it takes many ranges' tails at once.

**Found by:** the simulator.

**Cause:** a full broker took a seal's records if it had any byte left. It looked before it fetched a chunk, so it counted neither that chunk nor the others that were on their way.

**Fix:** `CopyFetcher` looks again when it appends, and the chunk must leave half of the space that is kept for metadata. That alone would leave the range sealing until there was room.
So if the copies fail for space and all three replicas answer, `SegmentFencing` lets the two shortest decide, as any majority may. Their longer copy is on a majority already, and holds every acknowledged record.

**Test:** `SealOnFullDisksTest`.

**Cost:** while one replica is away and another has no room for the missing records, the seal waits for either.
It also waits for room if one of the two shorter copies is not admitted, as after a power cut, since that one may have acknowledged more. A deletion does not wait.

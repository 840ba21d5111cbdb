# A range that has lost its majority

## The problem

Two disks of nine were wiped. Every vnode kept its majority, and one range did not. A group that had once read that range's topic then
answered nothing for good, and neither could be deleted. A new token waits until the old [permits](permits.md) are revoked; a revocation needed the
writer's answer or a finished seal; and a seal needs two replicas.

## Why the survivor's fence was not enough

Call the replicas W, the writer, and F and S, its followers. The vnode reaches only S. It cannot tell whether W and F are dead, or alive
beyond a partition with a producer and a member of the old generation. In the second case they are a majority: W commits a record and, by its permit,
delivers it. Had the coordinator shown the new token meanwhile, two members would get that record's key.

| Option | Why not |
|---|---|
| Skip a range whose brokers are lost, or count on the minority rule | Both are timeouts, so a pause defeats them |
| Take a new disk under the same name as proof that the old process is gone | It may run elsewhere, and a broker may never be replaced |
| Revoke only in topics read since the last revocation | Mends the former topic, but not a group that still reads the range |
| Wait for the operator | One range stops all of a group's keys until then, and the revival would weaken fencing |
| **Let a permit cover only records that every follower has taken** | Chosen |

If any one survivor's fence is to end a permit, every follower must have a part in the proof. So there is no cheaper rule without a clock.

## The safety argument

A record goes out by permit only if each follower answered, while it was not fenced, that it had flushed it (`Subscription.isCoveredByPermit`).
A revocation ends for a segment when the writer has dropped its permits, or the segment is sealed, or one replica has flushed a fence (`PermitRevoker`).

- If that replica is the writer, it has abandoned the segment and ended its streams.
- If it is a follower, every record that it ever confirms was produced before its fence, and so before anyone saw the new token. Any later record
  is asked for at the `Gate`, which refuses the old token.
- That follower cannot be replaced to get round this. A fence counts only once `BeginSeal` has fixed the placement, and a writer that has dismissed
  a follower has nothing covered until the vnode has recorded a substitute.

Acknowledgments still need only a majority. With all three replicas lost there is nothing to fence, so the group waits, a deletion is refused, and only
`topic revive` goes on. That is the one case in which fencing rests on the operator's word.

## The cost

A writer tells its streams of a record once both followers have it, or after 10 to 20 ms, and longer when both are slow (`AnnouncementTimer`), or at once if one is down or full. In the
last two cases the batch is asked for. It was [timed later](cost-of-the-safety-fixes.md), together with other changes. [The second tuning](second-tuning.md) timed its two parts: waiting for all three replicas was no
slower while all was well, on one shared disk; and asking for every batch added 8 ms to the median and a quarter to the cost, with a like stall. The second was paid by the segments
that a failed broker followed, until it returned or was replaced.

## Excluding a follower

**This was built, and then taken out again**, since its price was [a bug](bugs/45-offline-range-stops-groups.md).

At 400 brokers with a zone down, confirming every batch [trebled the connections](failure-detector.md#what-was-still-slow). So a writer now has the vnode record that its permits do without a follower that is down or full (`FollowerExcluder`), as Kafka shrinks an ISR.

- The vnode refuses the change once a seal has begun, so it knows for good whose fence counts.
- The writer ignores a follower only after the vnode's ok, and stops before it asks for the next change. Each change has a version, so a late one loses.
- Deliveries wait up to 1.5 s for the ok. Using the gate meanwhile would dial every coordinator at the worst moment.

The price is one more case that waits for an operator: the writer and the in-sync follower are both lost, and the survivor was down when they last wrote.
Excluding a follower that is only slow was not built. Every pause of a collector would cost two Raft entries for each segment, where the gate costs none.

## Reviving

`OfflineRangeRevival` records the operator's permission, and the seal that was being retried then falls back on the longest copy that is not lost. If a majority
answers after all, that is used. A deletion does the same without being asked, since its records are given up anyway.

- **Positions.** Readers may have saved or committed cursors beyond the surviving copy, and nobody knows how far. So a segment may hold at most 2^29 records, and
  the successor of a revived one starts there. Cursors name only positions, so nothing else had to learn of the gap.
- **A replica that returns** has a longer prefix of the same sequence. Every read is bounded by the committed end.
- **A writer that returns alive** could still acknowledge with F until it hears of the seal. No rule without a clock can prevent that, short of acknowledging on all three.
  So a broker in a minority abandons each segment that misses a follower, long before it can be taken for lost. Two that were frozen throughout are not
  caught by this, which is why the operator is told to make sure that they are off.
- **Other keys.** A look-up answers without an offline range, since a client has only one at a time for a topic. A merge with an offline buddy is cancelled.
  Both wait until the brokers are lost.

## Not done

An HTTP member that takes an uncommitted position in an offline range to another gateway cannot have it checked, and must fetch without that cursor.
Readers are not told of an active segment's revival, since nobody knows whether it lost anything. They are told of [a sealed segment's](bugs/44-lost-sealed-segment.md).
A vnode that has lost its majority is not revived.

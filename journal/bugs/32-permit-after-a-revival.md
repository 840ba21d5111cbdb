# 32. After a revival, a stale token got a new record by permit

**Showed:** A range's writer and one follower were frozen, and the range was revived from a follower that had been restarting. When the two woke, a stream under the old generation got a new record.

**Found by:** the reviewer of groups and cursors, for the first list.

**Cause:** The survivor had been excluded from the permits, so its fence did not end them.

**Fix:** No follower is excluded any more ([45](45-offline-range-stops-groups.md)). If all three replicas were frozen there is no fence at all, so a broker also drops every permit when its data loop wakes from a stall of 5 s. That case alone rests on a clock, and on the operator's word.

The first fix missed three replicas that were cut off together and never stalled: after the partition healed, the old permit gave out a new record. A broker now also drops every permit when it returns from a minority.

**Test:** `RevivedPermitTest`.

**Cost:** One confirmation for each stream after such a stall or partition.

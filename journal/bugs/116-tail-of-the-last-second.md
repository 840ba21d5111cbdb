# 116. A tail is dropped unreported if its holder crashed within a second of the rolled-back writes

*The fix is superseded by [the restart rule](../restart-rule-for-segments.md), under which that restore loses no record. The barrier is gone.*

**Showed:** a follower acknowledged a record, the writer crashed at once, and the follower was restored from a backup that lacked only that record. No tail was listed.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The writer saved its peers' watermarks every 800 ms, so no disk showed the rollback.

**Fix:** one restored disk cannot take a record that all three replicas have flushed, so the writer now waits for all three. If one is down, full, behind, or late by 10 to 20 ms (longer when all are slow), the other two
first flush each other's watermarks (`WatermarkBarrier`). That covers a restored writer too, and a record that only the followers hold. Listing every tail without proof would instead need an operator after any power cut under load ([21](21-false-tail-after-disk-loss.md)).

Raft entries got the same rule later, as part of [109](109-rollback-without-a-witness.md).

**Test:** `OrphanedTailTest.andThoughTheirHolderCrashedAtOnce`, `andThoughItIsTheWriterThatIsRestored` and `orOneOfTwoFollowers`.

**Cost:** an acknowledgment takes as long as the slowest replica, and not the median. With a replica away it takes one more round trip and fsync, of a file of up to 80 KB at 400 brokers, which all of a broker's segments share.
On the simulator's slow disks one range stored a quarter less, so a producer may now have 16 large batches in flight for a range, and not 8, until a broker refuses one as overloaded. Where the sorter is the limit, it still stores up to 15% less than before. [On real disks](../benchmarks-up-to-9e5c7478.md#what-the-fixes-cost) it and the fix of 83 add about 4 ms to the median. Protocol: `SaveWatermarks`.

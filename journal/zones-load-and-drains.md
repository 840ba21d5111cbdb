# Zones, load and drains

At 200 brokers, followers had drifted round the roster as brokers were down or degraded, and 25 ranges had two replicas in one killed quarter.
[Placement](../docs/placement.md) says what was built. The alternatives below were reasoned about, and not built, unless it says so.

- **A lost zone is awaited.** Rebuilding it would copy a third of all data, and put two replicas in one zone.
- **A follower that is merely down is no reason to leave a copyset.** The first version looked further for a live follower. As a zone failed, it chose that zone's brokers
  that had not yet been noticed to be down. The price is that a segment may begin with two live copies, until the third broker returns or is lost.
- **Writers shed load, and not vnodes.** With one vnode for each broker, a vnode sees few segments and no quiet one's rate. Counting segments is kept only for idle ones.
  Targets are drawn in proportion to their deficits, since all brokers read the same gossip and would choose the same least loaded one.
- **A broker is removed while it runs.** Requiring a stop first is simpler, but stopping over half of the roster leaves a minority, which cannot remove them.

## 6 to 12 to 6 brokers

One run of real processes in three zones, with 48 vnodes, 120 topics, 360 groups and 1,500 events a second ([raw](results/grow-and-drain/commands.txt), [result](results/grow-and-drain/result.json)).
The 32-core machine had a load average of 42 to 69 from other work, and the run was limited by its generator, so times are only indicative.

| | |
|---|---|
| Violations; undelivered | 0; 0 |
| Longest stall | 566 ms |
| Busiest broker over the mean, 70 to 80 s after growing | 1.16 in records, 1.33 in groups |
| Removing six at once | 7 s |

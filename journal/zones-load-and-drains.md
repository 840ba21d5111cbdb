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

That run was by hand, and split no vnode. `keel-lab resize workloads/resize.json` now does it all, with 64 vnodes, no zones, 600 topics, 1,800 groups and 6,000 events a second. It also restarts one broker.
These are its first runs, in order, at drafts of 2618eae8 ([raw](results/grow-and-drain/resize.txt)). Other work had overloaded the 32-core machine, and the first two were limited by their generators.

| | Goal | First | Second | Third |
|---|---|---|---|---|
| Load average, at the start and the end | | 47, 108 | 113, 88 | 39, 116 |
| Violations; undelivered | 0 | 0 | 0 | 0 |
| Longest stall | 2,000 ms | **3,827** | **5,547** | 1,549 |
| Busiest broker over the mean after two minutes, in traffic and in groups | 1.5 | 1.16, 1.34 | 1.29, 1.17 | 1.12, 1.25 |
| Both were first within 1.5 after | 120 s | 30 to 43 s | 76 s | 34 s |
| A restarted broker leads its share again, after gossip has it up | 5 s after catching up | **9.5 s** | 4.8 s | 4.3 s |
| It has two thirds of the mean traffic, after its start | the same | **over 35 s** | **20 s** | **25 s** |
| Doubling the vnodes | | 8.7 s | 5.2 s | 5.2 s |
| Removing six at once | | 14 s | 10 s | 11 s |

One later run on the idle machine, at 7a4049fc, was correct with a longest stall of 351 ms ([raw](results/grow-and-drain/resize-idle.txt)). The busiest broker had 1.09 times the mean traffic and 1.17 times the groups.

In the second run, every wait of over 2 s came within half a minute of starting six JVMs. A lack of CPU time is the likely cause, but no run on an idle machine has shown that.

**A returning broker gets its leaderships back within 5 s, but not its write load.** `LoadPlacementTest` shows the first, counted from the broker's start. Writers shed load only after 15 s of imbalance,
so that a burst moves nothing. Moving them back at once would roll every segment a second time at each restart, and was not built.

## Initial leaders

The first map gave leaderships to every third broker of the circle, and with three zones those are all in one. So with up to a third as many vnodes as brokers, one zone led them all.
The vnodes that are left over after each broker has had its turn now have their leaders spread over the zones (3e548e04). Later balancing still counts only each broker's leaderships.

# Replacing a follower in place

## The problem

In [the stampede](the-three-stories.md) `settle_s` was 35 to 40, because the seconds after the dead broker was taken for lost were bad ones. At a fifth of
its counts and rate, on 8 cores, they were nearly as bad as the kill: a p99 of 105, 717, 884, 497 and 265 ms (19a36c9). With four brokers, half of all
segments have any one as a follower, and each of those was rolled. A roll is two entries, a stop, an open, four replica tasks with an entry each, a look-up by every
producer and reader, and a new stream and permit for every reader. Nothing about it was urgent, and none of it concerned a client.

## The options

- *Roll more slowly.* The same work, and every client still meets a closed door once.
- *The ending writer names its successor.* That saves the look-ups, but not the seal, the streams, the permits or the replica tasks.
- *Change the follower, and end nothing.* Chosen, in 233b75c. `FollowerReplacement` tells the steps. It takes two requests, one entry and the copy itself.

The first two were not built. Three details of the third were first designed otherwise:

- **The writer asks, and goes on asking.** If the leader drove it and died half way, and the old follower came back, the writer would be left with
  one follower and nobody would know.
- **The newcomer gets nothing until it is on record**, rather than learning first. Otherwise an attempt that was cut short would leave a copy that no replica task deletes.
  The price is that a seal may have to wait for its copy, so a segment of over 32 MiB is rolled after all.
- **A dismissed disk stays among the segment's replicas, and never follows it again.** Telling it to delete its copy would be tidier, but that order could arrive
  late, after the disk had been given the segment anew. It also makes every request harmless to repeat, with no counter.

`SegmentSealer` used to note a range's replicas before its first entry was applied. It must now look again afterwards, or it could fence two of the old three
while the writer went on with the new one. `FollowerReplacementTest` begins a split at every step, but still passed with that second look removed.
So did the simulator's seeds 0 to 13,499. A story in `DroppedFollowerTest` holds the two entries apart with slow flushes, and without the look it loses an acknowledged record.

## Pacing

Copying was held to 64 MiB a second, which is no limit on segments of a few kilobytes, each with scattered reads, a flush and an entry. So `RepairRateLimiter` charges
every copy as at least 512 KiB, and every batch 1 KiB more. Dismissals have a pace of their own at each writer. A broker therefore takes on at most 128 small segments
a second, and the repair of very many takes longer than it did. A vnode's newcomer is given a fresh snapshot, not up to a megabyte of commits to apply, and
leaderships are evened out one at a time.

## Numbers

That fifth of the stampede, with the kill at 25 s and the return at 65 s, on a virtual machine whose speed varied from one run to the next. The paces are for
each broker and were not scaled down, so on a quarter of the machine they are four times as hard to bear. Every run is listed, and all were correct.

| Build | Worst second's p99 while rebuilding, ms | `settle_s`: kill, return |
|---|---|---|
| Rolling, 19a36c9, profiled | 884 | 40, 7 |
| In place, 256 KiB a copy, and [the generator's new collector](what-a-split-storm-costs.md) | 82 (profiled); 124; 155 | 3, 0; 35, 4; 36, 1 |
| 512 KiB a copy | 95; 54; 60 | 2, 6; 3, 0; 2, 4 |
| With failovers in bulk too, and no speculation on types | 64 | 1, 0 |
| The same, while the host withheld 107 to 217 CPU seconds a run; the first three speculate | 165; 157; 155; 153; 114 | 40, 8; 40, 0; 40, 10; 38, 10; 40, 7 |

The first two rows differ in the generator too, so they do not tell the two gains apart. Three of the six runs in the second and third rows had the compilers at a low priority,
as all later ones did. In the last row the p99 of calm seconds was 30 to 100 ms already, so it shows only that a machine with no room to spare still misses.
In the run with a `settle_s` of 6, about two fifths of the topics stalled for a second, 4.5 s after the return. No cause was found.

What is left of those seconds is largely the compiling of code that has never run: 1 to 1.8 cores. Most of what was thrown away then had guessed at a type in a `switch`,
which `-XX:-UseTypeSpeculation` should prevent. The runs above could not tell whether that helps, so it is not set. A broker that returns after it was lost is given its leaderships
once it has its replicas, some 20 s later, which costs their members a request each. That is later than the 5 s in which a return should be over, as it is for any new broker.

# The three stories

`bin/keel-lab bench workloads/FILE.json --seed N`, at the files' own counts and rates. Brokers and generators shared one virtual machine of
32 cores (AMD EPYC, flush 0.2 to 0.4 ms, loopback) that ran nothing else. *Stolen* is the CPU time that its host withheld during the run.

**All eight runs were correct. None met the target, and the stampede did not settle within 5 s.** Two seeds each of the paused leader and
the split storm were run, not three. The stampede has three, but on different code and settings. So these are single runs, not a quoted result.

| Story | Seed | Code | Correct | `stall_max_ms` | `steady_p99_ms` | `settle_s` | `extra_requests` (groups moved) | Splits: forced, own | Largest broker, MiB | Send lag, ms | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| stampede | 8 | A | yes | 110,124 | 96,100 | 40, 10 | 708,241 (19,729) | 0, 0 | 9,119 | 4.9 | 95 |
| stampede | 8 | B, heap, carriers | yes | 31,993 | 2,416 | 40, 10 | 741,914 (19,729) | 0, 0 | 3,145 | 4.9 | 8 |
| stampede | 9 | C | yes | 98,489 | 42,413 | 40, 10 | 1,903,415 (15,164) | 0, 0 | 3,960 | 175 | 512 |
| stampede | 10 | C, heap | yes | 19,127 | 4,027 | 40, 10 | 745,586 (15,165) | 0, 0 | 2,972 | 8.1 | 265 |
| paused leader | 6 | B | yes | 6,343 | 164 | 8, 4; 8, 10; 8, 10 | 17,465; 12,244; 12,482 (356 each) | 9 of 9, 0 | 907 | 5.0 | 164 |
| paused leader | 7 | C | yes | 10,449 | 317 | 8, 10 each | 20,566; 14,281; 13,992 (357 each) | 9 of 9, 0 | 639 | 27.8 | 1,216 |
| split storm | 7 | B | yes | 16,718 | 4,966 | | | 167 of 167, 483 | 1,576 | 350 | 16 |
| split storm | 8 | C | yes | infinite (a commit); pairs 28,435 | 17,851 | | | 167 of 167, 461 | 1,785 | 587 | 874 |

C is 106cbdd. B is a little before it, and A is before B's loops for clients' sockets and its 4 GiB limit on the heap. *Heap* is
`KEEL_JAVA_OPTS="-Xms2g -Xmx4g -XX:NewSize=256m -XX:MaxNewSize=256m -XX:MaxTenuringThreshold=3 -XX:+AlwaysPreTouch"`, and *carriers* is
`-Djdk.virtualThreadScheduler.parallelism=2` in the generators. Neither was a default; a young generation of that size has since become one (313b493), and the stories have not been run with it. A send lag above 5 ms marks a run as limited by its generator.
One more stampede, on A, was stopped after 22 s of load to take a profile; an earlier one, at a fifth of the rate on an overloaded machine, was not
correct, because its fault could not be aimed.

## What they show

- **The machine is nearly full.** Generators took 8 to 19 cores, and brokers 5 to 18. Many calm seconds already have a p99 over 100 ms, so `settle_s`
  mostly runs to the end of its window and says little of the fault. P23 is not shown on real processes.
- **With default settings the stampede collapses before its fault**, and catches up only in the drain. Brokers spent up to 33 s of a run in collections,
  and declared themselves limping, which moves their segments and adds to the load. With the larger young generation both runs kept up until the
  fault. The collector is the likely cause, but no run changed it alone on one seed.
- **In the best stampede** (seed 8, B) a second's p99 was 70 to 310 ms before the kill, 4.4 s at it, and under 200 ms again 7 s later. The return was
  worse: 8.3 s at its peak, and under 1 s after 16 s. There were 38 extra requests for each group that moved, counting those of feeds and readers,
  and 124,323 in the peak second.

## Open, with no cause found

- In that run some readers got nothing from 4 s after the return until 32 s later, long after the rest had caught up.
- In the paused leader a few pairs wait 3 to 10 s while their second's p99 is far lower, mostly from 4 s before to 10 s after a waking.
  [Two causes](waiting-after-a-pause.md) have since been found in the simulator.
- In the split storm of seed 8 a prompt commit never succeeded.

## Mended

The profile showed that discarding an empty segment, as each roll of one does, looked at every writer of the broker. B and C have the fix.
Its gain was not measured alone.

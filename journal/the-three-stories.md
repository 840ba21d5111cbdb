# The three stories

`bin/keel-lab bench workloads/FILE.json --seed N`, at the files' own counts and rates, with default settings. Brokers and generators shared one
virtual machine of 32 cores, over loopback, with a flush of 0.3 to 0.6 ms. *Stolen* is the CPU time that its host withheld during the run.

## On eight cores

After the fixes of bugs 83, 190 and 191, at the full counts and a small share of the rates. Brokers and generators shared eight cores of 32 AMD EPYC, and builds and simulations ran on those too, most of all in each story's first run.
**All five runs were correct, and none met the target.** They show the answers, and say little of speed. [The raw results](results/README.md#scale) have every second.

| Story | Rate | `stall_max_ms` | `steady_p99_ms` | `extra_requests` | |
|---|---|---|---|---|---|
| stampede | 5% | 11,294 | 575 | 175,167 | 15,048 groups moved |
| stampede | 2% | 5,915 | 185 | 162,834 | 17,883 groups moved; at the return the longest wait was 0.9 s |
| paused leader | 5% | 5,171 | 1,275 | 8,340; 10,838; 7,206 | 356 groups each time |
| paused leader | 5% | 1,513 | 331 | 8,385; 7,437; 7,136 | the same |
| split storm | 2% | 16,602 | 4,496 | | 167 of 167 splits; the long waits were in its first 15 scored seconds |

**`chaos` with 30 brokers failed at its usual rate**, before any fault: its groups had not caught up after 180 s. The median produce took 0.1 to 3 s, so the cores were most likely too few. No earlier build was run beside it.
At a fifth of the rate it kept every promise, over 166,505 calls and six faults, among them an even partition and a kill of all 30.

## After the third tuning

On Intel Xeon, at 8faa825, but for the split storm and seed 6 of `tidewater-one-machine`, at fa6e65b. Tests ran beside the first half of that file's seed 4. The host withheld little.
**All ten runs were correct, and the paused leader met the target each time. The stampede and the split storm still miss it**, and [the third tuning](third-tuning.md) says why.

| Story | Seed | Met | `stall_max_ms` | `steady_p99_ms` | `starved` | `settle_s` | `extra_requests` | Largest broker, MiB |
|---|---|---|---|---|---|---|---|---|
| stampede | 8 | no | 2,307 | 97.5 | 1,341 | 38, 0 | 65,177 | 785 |
| stampede | 9 | no | 3,688 | 125.8 | 3,688 | 40, 10 | 82,045 | 789 |
| stampede | 10 | no | 2,708 | 94.9 | 1,315 | 25, 0 | 71,626 | 797 |
| paused leader | 6 | yes | 963 | 23.6 | 0 | 1, 0, 0, 0, 0, 0 | 7,754; 6,516; 6,093 | 464 |
| paused leader | 7 | yes | 1,130 | 21.0 | 0 | 1, 0, 1, 0, 1, 0 | 7,843; 6,869; 6,429 | 470 |
| paused leader | 8 | yes | 985 | 13.8 | 0 | 1, 0, 0, 0, 1, 0 | 7,488; 6,264; 6,567 | 473 |
| split storm | 7 | no | 602 | 109.6 | 89 |  |  | 496 |
| one machine | 4 | no | 1,224 | 63.4 | 48 | 2, 0 | 39,707 | 504 |
| one machine | 5 | no | 1,124 | 26.9 | 0 | 36, 0 | 37,910 | 495 |
| one machine | 6 | no | 963 | 56.9 | 11 | 36, 8 | 35,667 | 501 |

## After the second

**All nine runs were correct. Only one met the target, and the stampede's `settle_s` was within 5 s in only one seed of three.**

| Story | Seed | `stall_max_ms` | `steady_p99_ms` | `settle_s` | `extra_requests` (groups moved) | Splits: forced, own | Largest broker, MiB | Send lag, ms | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| stampede | 8 | 4,255 | 251 | 40, 10 | 174,863 (15,048) | | 1,256 | 9.0 | 446 |
| stampede | 9 | 2,312 | 35.4 | 3, 2 | 144,248 (17,913) | | 1,035 | 2.2 | 14 |
| stampede | 10 | 3,753 | 113 | 35, 2 | 152,768 (17,909) | | 1,223 | 3.1 | 25 |
| paused leader | 6 | 1,389 | 26.5 | 2, 0; 1, 0; 1, 0 | 10,252; 7,365; 8,292 (356 each) | 9 of 9, 0 | 566 | 1.6 | 2 |
| paused leader | 7 | 1,283 | 21.6 | 1, 0; 1, 8; 1, 0 | 9,622; 7,764; 8,241 (357 each) | 9 of 9, 0 | 577 | 1.1 | 2 |
| paused leader | 8 | 1,372 | 21.9 | 2, 0; 1, 0; 1, 0 | 9,491; 7,143; 8,159 (344 each) | 9 of 9, 0 | 575 | 1.0 | 2 |
| split storm | 7 | 2,982 | 801 | | | 167 of 167, 491 | 664 | 7.7 | 3 |
| split storm | 8 | 2,508 | 558 | | | 167 of 167, 470 | 698 | 4.9 | 4 |
| split storm | 9 | 684 | 145 | | | 167 of 167, 501 | 679 | 2.6 | 4 |

The stampede ran at 102665e on AMD EPYC, alone. The others ran at f33df28 on Intel Xeon, with occasional builds beside them at the lowest priority.
A send lag above 5 ms marks a run as limited by its generator. The paused leader's seed 8 met the target.

## What those showed

- **After the kill, the stampede's first run of bad seconds lasted 5, 3 and 5 s**, and the next second had a p99 of 30, 19 and 27 ms.
  `settle_s` runs to the *last* second with a p99 over 100 ms. In seed 10 that came 33 to 35 s after the kill, just after the broker was declared lost and
  the rebuilding began. In seed 8, whose host withheld two cores, there were such seconds before the kill too.
- **It costs 8 to 12 extra requests for each group that moved**, counting the feeds and readers of the dead writer. In a trial just before, look-ups were
  back at zero 4.3 s after the kill. They rise again when the broker is declared lost, to 3,000 a second for over 10 s; with this file's timing
  that ends 6 s after the return, a second beyond P23.
- **The machine is the limit.** With no fault the generators take 11 to 12 cores and the brokers 8 to 9, half of theirs in system calls for sockets.
  Each connection carries ten frames a second, so nothing batches. At the kill, compiling the code that has never run takes seven more.
- **A failover is a chain of six or so round trips**: election, seal, open, revoke, look-up, subscribe. In the first two seconds each took 0.2 to 1.6 s.
  Sealing is still done one segment at a time, on demand.

## Before

At 106cbdd and just before, eight runs were correct, but the stampede stalled for 19 to 110 s and cost 0.7 to 1.9 million extra requests, the paused leader 6 and 10 s,
and the split storm 17 s and, for one commit, for ever. What changed is in [the second tuning](second-tuning.md),
[what a failover costs](what-a-failover-costs.md) and [waiting after a pause](waiting-after-a-pause.md), which found the cause of the paused leader's waits.
Two others had no cause found, and have not come back: readers that got nothing for 32 s after a return, and that commit. Waits of up to 29 s did
come back on a machine that other work was overloading, before look-ups were let past commits (8f39b82) and
strain was declared sooner (120e83d).

# Faults during repairs

**Why.** A lost follower is now [replaced in place](replacing-a-follower.md). `chaos` seldom strikes while that goes on: its pauses end before a broker is
lost, only `LONG_OUTAGE` waits for a loss, and it harms a second disk only after a rest. So for the last check its nemesis was given two other habits.
They were written again afterwards, as `FAULTS_DURING_REPAIR` (a siege) and `WIPE_AFTER_REPAIR` (a chain, which now asks without a break). The runs below are of the first versions.

- *A siege.* A broker is killed, wiped, frozen or cut off, mostly for long enough to be lost. From about that moment up to three more faults follow: kills of one, several or all,
  pauses, stutters and cuts. With five brokers or more, another disk may be wiped once the rest have made up for the first.
- *A chain.* A disk is wiped, and a second one at the first status that says that nothing is under-replicated. The status is asked for again and again, with 5 ms between.

| Commit | Faults | Brokers (seed) | Rounds | Violations |
|---|---|---|---|---|
| 9311af3 | sieges | 5 (7101), 3 (7102) | 11 | 0 |
| b9bae83 | sieges; the usual | 6 (7201); 3 (7202) | 16 | 0 |
| 969b1cf | chains; the usual; sieges | 5 (7301), 6 (7302), 4 (7303); 5 (7401); 6 (7402), 3 (7403) | 49 | 0 |
| 0adcf85 | the usual; sieges; chains | 5 (7501); 6 (7502), 3 (7504); 5 (7503) | 15 | 0 |

Each run was made once, with the usual deadlines, and mostly two at a time on 8 cores. In four runs one topic had 64 ranges, and in four others one record in 25 was large.

**Not shown.** The chains wiped 62 second disks and lost nothing. But a status can say 0 while a substitute has no copy yet, and from outside nothing tells whether any of
them fell in that moment. Deadlines do not apply while a disk is harmed or two brokers are, so most of these runs say little about progress.

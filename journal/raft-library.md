# Raft is MicroRaft, with patches

Superseded by [Keel's own Raft core](own-raft-core.md).

**Problem.** A broker hosts 65 to 200 Raft groups on one loop and one journal, and the same code must run from a seed.

**Options.** Three libraries were tried before this repository began: three processes of 128 groups, real flushes, two or
three short runs on a busy disk, so only large ratios mean anything. MicroRaft ran on a shared journal and a batching
transport, the others on their own stores.

| One process | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.0 |
|---|---|---|---|
| Threads | under 30 | 1,370 or more | 890 or more |
| Idle CPU, of one core | 2% | over 40% | 40% or more |
| Writes a second in the cluster | over 210,000 | about 30,000 | 11,000 at most |
| Stale reads from a woken leader | 0 of 128 | 0 of 145 | 6 of 86 |
| Can be simulated | yes | no | no |

MicroRaft was the only one that fits. That trial also found four bugs in it, so it is built from its published sources with
the files in `microraft/patches` (b6bce41). A copy of its source here would hide a few changed lines among 17,000.

**The fuzzer** (fc40e09) runs one group through crashes, lost unflushed writes, cuts, loss, repeats, stalls, transfers,
snapshots and membership changes, using only the released interface. Of 3,000 seeds, the released jar fails 258:

| First breach | Seeds |
|---|---|
| Two leaders in one term | 40 |
| An acknowledged write lost | 13 |
| Replicas diverged, above what was acknowledged | 1 |
| No progress after healing | 55 |
| An exception escaped to the executor | 149 |

The patched library fails none, and none of 33,000. With one patch left out, of the same 3,000 seeds: 7 fail without 01
(majority), 62 without 02 (own vote), 10 without 03 (pre-vote term), 234 without 04 (transfer) and 12 without 14 (log head).
Both runs together took 10 s on a shared machine of 32 cores, and 33 s when confined to two.

**Further faults.** Patch 05 makes an exception in a handler fatal, where the library logged it and went on. That exposed 17:
53 of 3,000 seeds threw on a snapshot chunk that came while no leader was known. A run of 30,000 found the stale timer in 17
(seed 27620), and 18 (seed 17778), where a follower waited for ever on a snapshot newer than its leader's. Reading found 14,
and also 11 and 15, which cost only time: a story in `broker` fails without each. The rest give Keel timeouts in
milliseconds, elections on suspicion, a quick search for a follower's place, and reads that wait for no disk.

**Wrong guesses.**

- The fuzzer first demanded progress only once every member was back, and so passed without patch 03: a third member breaks
  the deadlock. It now first demands progress with one member down.
- That demand was too strong for 2 seeds (1190, 2650). One voter held a promotion that a later leader had dropped, the
  learner it named had the longest log, and that leader was down. The learner must refuse its vote and cannot stand, so
  Raft itself must wait. It matters to whoever moves replicas.
- The excuse for those two was at first too wide. With the one for a group of two voters, it skipped the demand in 1,185 of
  3,000 seeds. `Survivors` now excuses a seed only if nobody could win an election, and for one of those two reasons: 270 seeds
  for two voters, and just 1190 and 2650 for the learner. All of 30,000 seeds pass. The figures above are from before
  this; the released jar now fails 321 seeds, 118 of them for want of progress.
- Raft need not wait for that learner after all: [patch 24](joint-configurations.md) removes the deadlock, and the excuse is gone.

**Left as it is.** At most two learners. The fuzzer crashes nodes only between
tasks. It does not call `suspect`, which the released jar lacks; the host's random test does.

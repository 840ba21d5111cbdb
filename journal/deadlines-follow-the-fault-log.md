# Deadlines apply only where the log of faults shows that they are promised

**The problem.** A system that refuses everything keeps every other promise. But progress is promised only while each
replica set has a majority, and clients cannot see placement.

**Options.**

- Demand progress only after the final healing, as before. A failover that takes a minute passes.
- Ask the brokers for placement. The checker would then trust what it checks.
- Cut the run into spells in which at most one broker is gone and nothing else is wrong, and time every wait within them.

**The choice** is the last. A wait is one call or an unbroken run of attempts, so quick refusals count as much as silence.
The 15 s after worse trouble is a choice, not a measurement: the members' timeout and the 5 s to settle.

**A wrong guess** was that random faults would test this by themselves. At `6355a67`, 300 simulated runs with 133,983
acknowledged records timed only 122 calls during the loss of a broker: the faults came too thick. The count is a hard case
of its own, `TIMED_DURING_LOSS`, so that a run which tests no deadline shows it.

**Two false alarms** were put right, both at `50063d7`.

- Seed 7000870, with no fault at all, and a run of chaos on a crowded machine, blamed Keel for producers that gave up after 20
  and 50 ms, while a patient one beside the first was answered in 11 to 61 ms. A history cannot tell giving up from being
  refused, so producers whose timeout is below the deadline were then owed nothing. That went too far: see below.
- With only crashes and pauses of clients, and reshapes, 3 of 300 seeds had a member wait 2.6 to 6.1 s for keys that it
  held. In the two that were read, another member was silent, and the wait ended with a reshape: a range is served only to
  a member that holds all of it. The target with a silent member is its timeout and 2 s, so that is now allowed, but only
  when the topic was reshaped and a member's host was harmed. (That excuse hid a fault of the design, and [has been removed](bugs.md).)

**A hasty producer is owed something after all.** In chaos the same symptom was a real bug, mended in `1bd9d86`: a producer with a
timeout of 50 ms had 0 of 160 records stored in one topic, while its neighbour's took a median of 27 to 44 ms. So the neighbours are
now witnesses (`ShortTimeouts`). Two rules were tried on the kept histories of the two runs that found the bug:

| The wait is for an ok | and counts if the witnesses | Sees the bug in |
|---|---|---|
| of one key | mostly took a quarter of the timeout | neither |
| in one topic | often took half of the timeout | one; in the other only some keys were stuck, for under 3 s |

The second is kept. With the bug put back, 500 seeds showed nothing under the first rule, and no producer stuck in a scripted
outage, so it is chaos that exercises this check.

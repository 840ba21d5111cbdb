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
  refused, so producers whose timeout is below the deadline are now owed nothing. The patient ones are timed as before.
- With only crashes and pauses of clients, and reshapes, 3 of 300 seeds had a member wait 2.6 to 6.1 s for keys that it
  held. In the two that were read, another member was silent, and the wait ended with a reshape: a range is served only to
  a member that holds all of it. The target with a silent member is its timeout and 2 s, so that is now allowed, but only
  when the topic was reshaped and a member's host was harmed.

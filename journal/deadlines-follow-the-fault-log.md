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

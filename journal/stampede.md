# The stampede

`MassGroupFailoverTest` kills one broker of four in the simulator, and counts every look-up, redirect and refusal on the wire.

With 60,000 groups and 64 vnodes, 14,815 moved. Within 5 s all had an ok from their new coordinator, at a median cost of 5 and a highest of 7.
With 12,000 groups the return cost a median of 5 as well, and was over in 5 s.

It showed two things that were then changed. Every client asked for a new picture of the cluster again and again for as long as the broker was away;
now only one that is stuck does. And a vnode that its third replica had won was handed to its second six seconds later; now it stays.

It then failed at full size, on the look-ups of segments that were rolled for their dead follower. [What a failover costs](what-a-failover-costs.md) tells how that was cured.

# The stampede

`StampedeTest` kills one broker of four in the simulator, and counts every look-up, redirect and refusal on the wire.

With 60,000 groups and 64 vnodes, 14,815 moved. Within 5 s all had an ok from their new coordinator, at a median cost of 5 and a highest of 7.
With 12,000 groups the return cost a median of 5 as well, and was over in 5 s.

It showed two things that were then changed. Every client asked for a new picture of the cluster again and again for as long as the broker was away;
now only one that is stuck does. And a vnode that its third replica had won was handed to its second six seconds later; now it stays.

**Still open.** Segments that lost a follower are rolled at ten a second in each vnode, and each roll sends its producers and readers to look again,
for a dozen seconds or more. At full size the story fails on that stretch: in the sixth second it also sees `FindLeader`, probably from clients that
had not needed a moved vnode until a roll. So the return has not been run at full size. The cure would be for a writer to tell its clients of its successor.

# 129. After a cluster had shrunk, a vnode's groups could be over their budget, and then no member could be replaced

**Showed:** a vnode had 3,500 groups, in a cluster of six brokers with heaps of 1 GiB. At the budget for three brokers, a member that left could not join again, so its group had none.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the fix of [69](69-fine-cursors.md). The budget falls with the number of brokers, and with the coordinator's heap. Once it was below what is in use, every join counted as growth.

**Fix:** a group stays charged for members that have gone (`GroupAccount`): for as many as it still has, and always for one. So their replacements need no room. If there is none for the newer layout that a join brings, the member is admitted without it.

**Test:** `GroupBudgetTest.aMemberIsReplacedAfterTheClusterHasShrunk`, and `halfOfAGroupsMembersAreReplacedWithNoRoomAtAllThoughItsTopicHasSplit`.

**Cost:** a new field in a group's snapshot, and an empty group takes as much of the budget as one with a member. Over its budget, a group whose members all leave at once gets one back, which reads all its keys.

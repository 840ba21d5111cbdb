# 129. After a cluster has shrunk, a vnode's groups can be over their budget, and then no member can be replaced

**Showed:** a vnode had 3,500 groups, in a cluster of six brokers with heaps of 1 GiB. At the budget for three brokers, a member that left could not join again, so its group had none.

**Cause:** the fix of [69](69-fine-cursors.md). The budget falls with the number of brokers, and with the coordinator's heap. Once it is below what is in use, every join counts as growth. The join gets `OVERLOADED`, and nothing is lost. Deleting groups or adding brokers ends it.

**Open:** no fix was built. The one to try is to charge each group for one member, whether it has one or not, as it is charged for spare steps.

**Test:** `GroupBudgetTest.aMemberIsReplacedAfterTheClusterHasShrunk`. Its control shrinks to five brokers.

**Cost:** none.

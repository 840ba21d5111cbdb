# 290. A majority that was to be off can acknowledge records that are lost

**Showed:** on the simulator. Two brokers of three were suspended with their clocks. An operator replaced them, and recovered the root and the vnode. They woke, and acknowledged records that no reader gets.
Out of the survivor's reach they went on for as long as the cut. Within its reach they stopped serving in under a second, in six runs with three and five brokers.
But that was with the stand-ins running. Without those they went on for good, even after a restart, which was [306](306-old-volumes-outvote-a-recovery.md).

**Found by:** a developer, as the limit of the fix of [148](148-frozen-through-a-revival.md).

**Cause:** they are a quorum of the roster that they last knew, and hold a majority of the segment and of its vnode. So every check that they make is answered among themselves.
Brokers that [a restore misses](289-missed-brokers-use-the-copies.md) are in the same place, if they are a majority of their roster. So are lost volumes that are started again while every survivor is down or cut off: that needs no suspension.

**Fix, as far as one exists:** such a recovery gives the cluster [a new id](../cluster-ids.md), and so does a declared restore. No client that has seen the new id is served under the old one. What the old majority acknowledges is readable there.
Once it meets the recovered cluster, all of that is listed as orphaned tails, whole topics too, and can be republished.

**Limit:** it still acknowledges records for a client that has only ever reached it. That needs an operator's false word that those brokers are off, and has no fix. Take two runs in which a majority is suspended with its clocks, and wakes cut off from the rest. In one the operator has done nothing, and in the other has replaced it.

1. The majority has the same memory, disks and clocks in both, and gets the same messages. So it does the same in both.
2. In the first run it must acknowledge, since one broker's being cut off may not stop the others.
3. So it acknowledges in the second run too, where the cluster has gone on without it.

Without a cut the same holds until a message from the rest arrives, since any message may be late. A lease does not help, because those clocks stand still.
Only two things would break the argument. One is to refuse the recovery of a lost majority, which turns the loss of two disks of three into the loss of the cluster. The other is a witness outside the brokers, on the path of every record.
So the operator must see to it that those brokers are off, as the commands and the guide say.

**Test:** `ReplacedMajorityTest` has both runs, and `ClusterIdAtARecoveryTest` the recovery of a vnode.

**Cost:** brokers and clients connect anew when the id changes, and members join again.

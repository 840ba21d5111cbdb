# 139. When two brokers died, a member's healthy range waited 10 s behind one that had gone offline

**Showed:** in `checks/clients --faults two_disks`, seeds 310805 and 310807. A Java member got nothing of a healthy range for 9 s, while other clients did. Two lost replicas should take only their own range's keys offline (D10).

**Cause:** by reading, a look-up that names both dead writers waits for both to be replaced. `SegmentLocator` leaves an offline range out only if no other is unready, or once its brokers are lost. So the look-up times out, and a client has one at a time for a topic.

**Open:** no fix has been tried.

**Test:** `RangeGoingOfflineTest.theOtherRangesAreDeliveredWithoutWaitingForIt[2]`, expected to fail.

**Cost:** none.

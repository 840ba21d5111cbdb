# 139. When two brokers died, a member's healthy range waited 10 s behind one that had gone offline

**Showed:** in `checks/clients --faults two_disks`, seeds 310805 and 310807. A Java member got nothing of a healthy range for 9 s, while other clients did. Two lost replicas should take only their own range's keys offline (D10).

**Found by:** the tester who ran the outside checks.

**Cause:** a client has one look-up at a time for a topic. One that named only the offline range was refused, and so retried until its timeout, while the healthy range waited for its turn.
`SegmentLocator` avoided that by an empty answer, but only once the range's brokers were lost, 30 s later.

**Fix:** a range counts as offline there as soon as most of its replicas are down.

**Test:** `RangeGoingOfflineTest`.

**Cost:** none. Such a look-up can still hold up the next for the second that it waits for a seal.

# 289. Brokers that a restore never stopped took the copies for their peers

**Showed:** on the simulator. Three brokers were restored, and two that had joined since ran on. Though a minority, those two went on acknowledging records that the restored cluster never had.
With three such brokers and a retention that was set after the backup, restored topics could no longer be read. Four, a majority of seven, served beside the copies for good, even if they had been restarted.

**Found by:** a developer, while testing the limits of [194](194-missed-broker-after-replacements.md).

**Cause:** a copy has its disk checked only by the brokers on its own roster, so a later broker that kept running never learnt that its peers had gone back. And the copies dropped a stranger's Raft messages, but answered its echoes, and obeyed its writes and deletions.

**Fix:**

- A broker refuses echoes, moves of replicas and every request about records to a disk of which its map has no record (`Strangers`). So the copies count in no quorum of the old history, and it changes nothing on them.
- A peer that keeps gossiping another epoch for 5 s counts as restored (`PeerEpochs`). A broker asks for such a peer's root once those are half of its roster, or most of its root. It stops if that root has a majority and has never had it (`RestoredRootCheck`).

Missed brokers that are a majority by themselves still acknowledge records until they stop, and go on if they have most of their root too. That is [290](290-replaced-majority.md).

**Test:** `MissedBrokersTest`.

**Cost:** a broker that has just joined is refused by a peer that has yet to get the map, and tries again. In joins under load to 3 to 40 simulated brokers, no record waited over 52 ms.
If most of a cluster's root is restored to a backup in which those brokers were a cluster, all the later brokers stop, however many they are. They keep their files.

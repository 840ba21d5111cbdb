# 37. Losing a zone while a replica moved left its vnode without a leader for good

**Showed:** in 3 of 100 drains with a zone lost at a random moment, a vnode never served again, though two of its three replicas never failed.

**Found by:** the reviewer of Raft and membership, for the first list.

**Cause:** a move promoted the newcomer and then removed the old replica. In between, two of four voters were in one zone. The root also passed through four on its way between three and five,
and while it waited to grow, a repair could put two of its three in one zone.

**Fix:** voters change through a [joint configuration](../joint-configurations.md) (MicroRaft's patch 23). `RootResizer` adds or removes two replicas in one move. A swap keeps the zone rule for the size that the group has.

**Test:** `ZoneLossDuringMoveTest`, `JointConfigurationTest`, the root's cases in `ReplicaPlannerTest`, and `RaftFuzzTest`, which now loses a zone at any step of a move.

**Cost:** format and protocol. A configuration lists its joining and leaving voters, and a move has lists of disks. The root stays at three until two more brokers are fit.

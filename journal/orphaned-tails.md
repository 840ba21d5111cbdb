# Orphaned tails

**Problem.** A restored disk that no reachable peer has seen further on can give a short length to a seal. The replica that was away then returns with
acknowledged records beyond the sealed end. Successors hold later records by then, so the records cannot go back into the log. They
lay unseen until retention came, or were deleted at once if the segment had been sealed empty. But nearly every failed writer also
returns with such a tail, which nobody acknowledged and which must raise no alarm.

No rival was built. These were reasoned through:

- **Report every tail.** Every failover under load would raise the alarm.
- **Have the quarantined broker tell the vnodes.** It is quarantined only after the holder has returned, and by then the holder may have deleted the
  tail. It may also never run again.
- **Find tails when a copy is completed, and ask the other replicas about them.** This was built first. Whatever deleted a copy without completing it lost the tail, a verdict was
  forgotten when the copy was completed again, and a lost replica could vouch for nothing (bugs 11 to 13, 20 and 21).
- **Compare the tail with the producers' table.** That is no proof: after a rollback, the producer's later records raise its number past the lost ones.
- **Record the doubt at the seal.** This was built. A seal by fencing records each replica that it did not hear from, and the last boots of the majority that it did hear, its witnesses.
  Such a copy is kept until its entry is removed, and no other copy has a tail of any value. `OrphanAudit` asks the holder where its copy ends, and holds the witnesses' boots against the holder's
  [marks](rollback-detection.md). If a witness is lost, it asks every broker for its marks too. The cost is about 200 bytes for each segment of a failover, and one Raft entry for each 500 of them.

## What it gets wrong

- **A false alarm** comes if a witness restarts five times or more between its fence and the audit, the holder hears one of those later boots, and the witness is then lost before the audit. So it does if the holder was away for five restarts before the fence.
- **After `keel topic revive`** there are no witnesses. So every tail is reported, even one that nobody acknowledged, and once for each holder.
- **A listed tail may end with records that were resent**, and so are in the topic too. `republish` leaves out those that it can prove to be ([114](bugs/114-resent-records-in-a-tail.md)).
- **The entries of a disk that never returns stay** until their topics are deleted: one for each segment that was fenced without it.
- A rollback also takes back Raft entries. Nothing here recovers those.

`OrphanedTailTest` tells the stories, and `OrphanCommandsIT` runs the commands against real brokers.

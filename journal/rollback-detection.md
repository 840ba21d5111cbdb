# Peers detect a rolled-back disk

**Problem.** A restored copy, [flush watermark](flush-watermark.md) and all, looks sound to itself. If it votes or reports a length under its old
identity, an acknowledged record can be sealed away. Only a peer can know better. No rival was built; what follows was reasoned, and
then held to the stories in `RolledBackDiskTest` and `BrokerStartupTest`.

- **A count of units is not enough.** A copy that nobody catches at once writes on until it has passed the mark. So a mark names its boot,
  the identity file notes where each run ended before the next writes anything, and a witness keeps the last eight boots of each disk.
- **Marks travel under the messages.** On gossip alone, the last acknowledgment before a crash would have no witness. A mark that has moved
  goes ahead of the next frame on every connection between brokers, so no kind of answer can forget it. The cost under load, one small frame
  for each flush and connection, has not been measured.
- **Each witness is asked twice.** An acknowledgment from the dead run can arrive after the new run's question.
- **Marks have files of their own.** In the journal they would move the mark, and an idle cluster would write for ever. The first version
  replaced one file, at two flushes a save. Two files overwritten in turn need one, and no new room.
- **One road.** Whatever finds the disk unsound writes a note and has the broker begun again, within the process. The start that finds the
  note moves the files. So nothing running is ever told to let go of them.

## What a start cannot wait for

Of three brokers, one is dead and another starts. Whether that one was restored, only the dead one may know, and the two cases look the same to the others.
Waiting for it would let one death and one restart stop the cluster. So a start waits for a quorum and for every peer that gossip holds to be alive, and no longer.
A rollback that slips through can still seal acknowledged records out, and take Raft entries back. The records are kept as an orphaned tail, and
their positions are [not used again](bugs/04-restore-skips-new-records.md).

## Several at once

Two replicas that are quarantined together cost their vnode its majority. Waiting instead would not save it, since neither may vote, and
nothing is deleted either way. So the effort went into making it rare: an unknown version or a failed read stops the start, damaged marks are
passed over, and a rotten identity file is written again within 10 s, before a power cut can meet two of them. The simulator fails any run
in which a disk that it did not harm is set aside; without that check a false accusation would heal unseen.

What cannot be caught is in `docs/architecture.md`.

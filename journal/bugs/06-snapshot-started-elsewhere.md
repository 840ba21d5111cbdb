# 6. Snapshots that ran elsewhere for seconds made every real broker set its intact disk aside

**Showed:** Snapshots of a quiet cluster were started on other hosts, and switched off. At their next start the real brokers were all quarantined.

**Found by:** the reviewer of operations, for the first list.

**Cause:** Nothing checked that a disk was running already. The copy passed the rollback check, and the real peers saved a watermark of its boot, which the original did not know.

**Fix:** `RunningCopyCheck`. Before a broker gossips or publishes a watermark, it pings its own entry on the roster, through three peers too if its address has changed. If another process answers as that disk, it stops. The root refuses a disk a new address while the old one answers, and the refused process stops. A copy that starts while its original is down cannot be told from a move, and takes its place. See also [5](05-later-broker-after-a-restore.md), for why a majority is never set aside.

**Test:** `SnapshotStartedElsewhereTest`.

**Cost:** A start takes one more round trip, and up to 2 s more at a new address.

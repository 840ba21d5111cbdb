# 93. A holder that had missed a witness's boot listed a false orphaned tail

**Showed:** seed 500994, after the fix of [21](21-false-tail-after-disk-loss.md).

**Found by:** the simulator.

**Cause:** The holder had never heard the boot in which the witness was fenced, but had heard a later one. That looked like a boot which a rollback had undone, and the witness was lost before it could be asked.

**Fix:** A connection begins with the watermarks of the sender's last four boots, so the holder learns their order.

**Test:** `OrphanedTailTest.norIfTheHolderHearsThatPeerOnlyAfterFurtherRestarts`.

**Cost:** up to four small frames for each connection between brokers. A broker keeps eight boots of each peer, not three.

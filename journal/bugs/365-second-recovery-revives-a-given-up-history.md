# 365. A second recovery took up parts of the history that the first had given up

**Showed:** on the simulator. Lost brokers returned after a vnode's recovery, and the vnode was recovered again. Their expiry dropped live records, their retention returned, and their segments made a gap that stopped readers.

**Found by:** `SecondRecoveryTest`, which replaced the tests of recoveries after a late rollback.

**Cause:** a recovery skips segment numbers, but does not note them as never opened. So audits and recoveries took those copies for part of the one history.

**Fix:** an audit marks a segment that a recovery left out as never opened, and corrects settings from before the recovery. The expiry is [304](304-recovery-repeats-a-taken-back-expiry.md).

**Test:** `SecondRecoveryTest`.

**Cost:** none.

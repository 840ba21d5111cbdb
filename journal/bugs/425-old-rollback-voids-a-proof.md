# 425: an old rollback voided a later continuity proof

**Fixed.** Of four real brokers one was restored and admitted again, and then another died. At the first one's next reboot a peer [reported the same rollback again](366-quarantine-of-a-restored-disk.md).
It dropped its proof, and three of eight vnodes waited for an operator. Nothing was lost.

A peer's verdict now names the boots whose writes are missing. The proof stands if they all came before its tenure. Mostly their counts show that. The rest are listed in the file `tenure`, which a later rollback takes back too.

Test: `DiskRestoredAloneTest.aRollbackFromBeforeItsTenureVoidsNoLaterProof`.

# 229. After a late rollback that took back retention, the witness refuses a topic's new segments

**Showed:** on the simulator, a minute after the witness of a [late rollback](109-rollback-without-a-witness.md) had returned, the topic's segments were still under-replicated. With one more of the three brokers stopped, it took no records.

**Found by:** a tester of the fixes of 109 and 180, by reading.

**Cause:** retention has a replica delete all of a topic's segments below a number, for good. Each new leader [skips a random count of numbers](180-witness-of-a-rollback-crashes.md), so the second history's can lie below the witness's limit. It then takes them for deleted.
If the deletion of the whole topic was taken back, it did so with all of them.

**Fix:** a broker that is asked to take, complete or read a copy that it has deleted asks the vnodes whether they still count on it (`DeletionCheck`). In one history that is never so.
If one does, it has the broker complete all its copies of that topic, and the broker makes its deleted copies empty ones (`Undeletions`). They have new version numbers, so no old row or record comes back, and those that have been opened stay fenced.

That left a part open: until such a request came, the status counted a copy that the witness had completed and then deleted.
Under [the restart rule](../restart-rule-for-segments.md) a restore takes no deletion back. Giving up a disk or recovering a vnode still can, so the vnode then asks every holder about each of its sealed copies (`SealedCopyAdmission`).

**Test:** `AfterALateRollbackTest`, for retention and for a topic's deletion, and `CatalogFileTest.undeletedCopiesAreEmptyAndCanBeFilledAgain`. `DeletionTakenBackTest`, with and without `give-up`.

**Cost:** a late request for a deleted copy makes a broker ask every vnode, at most once in 5 s. Format: one more kind of change in the journal, and a new version of the checkpoint, so older directories are refused. Protocol: one request.

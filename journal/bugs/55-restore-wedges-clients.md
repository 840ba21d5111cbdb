# 55. After a restore of all brokers, a running client never found a leader

**Showed:** Every call failed with `UNAVAILABLE` for as long as the client lived.

**Found by:** the reviewer of operations, for the first list.

**Cause:** The client knew later terms and a later map than the restored cluster had, and ignored all earlier ones.

**Fix:** A client's `Hello` names the boot that last welcomed it there. A broker whose disk never had that boot says so, once its rollback check has passed. The client then forgets its terms and epochs, and its members join again. Producers and readers carry on, except that a name which was first claimed after the backup is told *unknown*. A member over HTTP or gRPC may outlive the restore. If its cursor is of a generation that was taken back, it is told `NOT_OWNER`, on which every client drops the cursor; with `INVALID_CURSOR` it was stuck.

**Test:** `CommitCoverageTest.aCursorOfAGenerationThatARestoreTookBackHasLostItsKeys`, `RestoredClusterClientsTest`, and `RestoredClusterCursorsTest` for a member, a producer and a reader.

**Cost:** Protocol: a field in `Hello`, and two in `Welcome`.

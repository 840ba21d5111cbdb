# 23. A commit that named a former topic got `INVALID_CURSOR`, and its member skipped records or was stuck

**Showed:** A gRPC member dropped its batch as the refusal told it to, and never got those records of another topic again. Python's and Node's consumers failed every later commit.

**Found by:** the reviewer of groups and cursors, and the reviewer of the clients, for the first list.

**Cause:** `CommitEffect` refused any cursor that named a former topic, while a fetch judged the same positions as lost keys.

**Fix:** A commit judges them as lost keys too: ok if they were committed, and otherwise `NOT_OWNER`, which every client handles.

**Test:** `RemadeTopicConsumeTest` and `RemadeTopicTest`.

**Cost:** None.

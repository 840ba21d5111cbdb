# 104. A program that writes Keel's frames can commit a cursor from the future

**Showed:** Such a commit is ok, and the group skips the records that are later written below it. A reader from such a cursor skipped them too, with no error.

**Cause:** Only the client library and the gateways check a commit's positions. The coordinator does not know a topic's end.

**Open:** A writer now refuses a stream that begins beyond its last record, so a reader is told. The commit itself is still trusted. A check by the coordinator was not built: it would [ask a writer at every commit](../what-a-commit-covers.md#cursors-from-the-future).

**Test:** `HugeCursorTest` for the reader. `CommittedCursorLimitsTest` is expected to fail.

**Cost:** None.

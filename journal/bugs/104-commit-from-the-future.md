# 104. A program that writes Keel's frames could commit a cursor from the future

**Showed:** Such a commit was ok, and the group skipped the records that were later written below it. A reader from such a cursor skipped them too, with no error.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** Only the client library and the gateways checked a commit's positions. The coordinator does not know a topic's end.

**Fix:** A writer refuses a stream that begins beyond its last record, and the coordinator checks every commit (`CommitVerifier`). A writer signs its acknowledged end in each delivery to a member, and the commit
brings that `SignedEnd`, so it [waits for no writer](../what-a-commit-covers.md#cursors-from-the-future). The coordinator asks the topic's vnode about any position that none covers. The gateways' own check of commits is gone.

**Test:** `CommittedCursorLimitsTest`, `SignedEndTest` for the commit that reaches neither writer nor topic, and `HugeCursorTest` for the reader.

**Cost:** A new field in `Deliver` and in `Commit`: about 30 bytes and one HMAC for each delivery, and for each range in a commit. A commit of history from sealed segments alone makes a request to the topic's vnode, and waits
while that has no leader. So does one through another gateway than its fetch, as before. None of this was timed.

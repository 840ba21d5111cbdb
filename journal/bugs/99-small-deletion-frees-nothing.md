# 99. Deleting a small topic freed nothing on a full disk

**Showed:** a full disk that held fifty topics freed no byte when one was deleted. If something else had filled the device, a large file was not rewritten even with a fifth of it dead.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a file was rewritten only once a sixteenth of it was dead, and the space for that was kept free but not reserved.

**Fix:** while the broker refuses records, any dead bytes are worth a rewrite. The reserve is at least as large as the largest sorted file.

**Test:** `FullDiskTest.soDoesDeletingAFiftieth` and `aFileLargerThanTheFixedReserveIsRewrittenThoughSomethingElseFilledTheDevice`.

**Cost:** a full broker may rewrite all its files to gain little. The reserve grows to 2 GiB on a large disk, in space that was kept free anyway, so a new broker writes its first 2 GiB once more.

# 113. A Java reader's poll came back empty before it had reached the end

**Showed:** From a cursor in which half of the keys were 800 MB ahead, the first poll gave an empty page. `keel consume --idle` takes that for a quiet topic.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** The fix of [46](46-long-scan-fetch.md) answered every poll whose cursor had moved. Only a gateway needs that: the library's streams outlive a failed poll.

**Fix:** Only the gateways' fetches and readers get such an answer.

**Test:** `LongScanFetchTest`.

**Cost:** None.

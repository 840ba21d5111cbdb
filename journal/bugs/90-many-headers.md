# 90. A record's headers took twenty times what any budget counted

**Showed:** Found by reading. A record of 1 MiB could have 200,000, which its writer, and every reader and gateway, decoded.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** Their number had no limit, and a poll counted only their bytes.

**Fix:** A record has at most 1,000 headers, and a poll counts 128 bytes more for each.

**Test:** `ManyHeadersTest`.

**Cost:** a record with more is refused as `TOO_LARGE`.

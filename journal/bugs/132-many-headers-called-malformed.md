# 132. A Kafka record with over 1,000 headers was called malformed

**Showed:** the batch was refused, as documented, but as "malformed", with the name of a Java exception.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the limit of [bug 90](90-many-headers.md) was met only in the record's constructor.

**Fix:** the decoder checks it, and names it.

**Test:** `BatchDecoderTest`.

**Cost:** none.

# 301. Kafka's listener failed tiny records for good as too large

**Showed:** on a healthy cluster, a producer sent very compressible records to 16 partitions. Its records of 6 bytes for another topic got `RecordTooLargeException`.

**Found by:** a tester of the clients.

**Cause:** the limits on decompression hold for a whole request. A batch that others had left no room got `MESSAGE_TOO_LARGE`, which is final for a batch of one.

**Fix:** it gets an error that producers retry. The first batch of a request has the whole limits.

**Test:** `BatchDecoderTest`.

**Cost:** none.

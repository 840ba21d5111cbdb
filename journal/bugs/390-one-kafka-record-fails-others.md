# 390. One refused Kafka record failed, lost or reordered the good ones behind it

**Showed:** one record of 2 MiB among 3,000 failed up to 80 others, and reordered a key for a Java producer with `acks=1`. With `acks=0`, one repeated header lost half of 3,000 records, and left no log line or metric.

**Cause:** the listener closed the connection after every refusal, and threw away the requests behind it. Only an idempotent producer's numbers need that. It also refused binary and repeated headers, which Kafka stores.

**Fix:** such headers are kept. A refused batch without idempotence leaves the connection open, unless it only has to wait for memory. With `acks=0` the rest of its own batch is stored too.
A batch too large to hold is skipped as it arrives, so its request can be answered (`OversizedBatch`). Every refusal is counted and logged (`KafkaRefusalLog`).

**Test:** `RefusedRecordTest`, and `KafkaRecordsIT` with real producers.

**Cost:** none is known.

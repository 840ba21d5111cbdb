# 185. The Kafka listener acknowledged and dropped new records that came under used numbers

**Showed:** eight senders shared one idempotent KafkaJS 2.2.4 producer while brokers were killed. In two runs 1 and 7 acknowledged records were never stored, and as many were stored twice.

**Found by:** a tester of the clients.

**Cause:** KafkaJS takes back the numbers of a request that has failed, and gives them to whichever batch is next. Keel's writers compare only numbers, record by record.

**Fix:** the note that precedes each batch now has its first and last number and a hash of its contents, without the timestamps, which KafkaJS renews. The vnode refuses a batch that shares numbers with a noted one and differs from it,
or that lies among stored numbers and has no note. If both begin at one number, the producer is told to retry: KafkaJS then comes round to the batch that holds the numbers, and nothing fails. Otherwise the batch fails for good.

**Test:** `ReusedNumbersTest.otherRecordsUnderUsedNumbersAreNotAcknowledged`, and `norUnderNumbersThatAreTooOldToCompare`.

**Cost:** each batch is hashed, and a note has 20 bytes more. A resend must be among the last five, as in Kafka, and at first had to [have the same ends](245-resend-cut-differently.md). At first a producer that had given up such a batch [could not go on](225-kafkajs-never-recovers.md).
The notes' format changed, and the journal's version rose with it.

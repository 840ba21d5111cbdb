# 127. After a restore of all brokers, a named producer that kept running vouched for the records that were taken away

**Showed:** number 0 was in the backup, and number 1 was not. After the restore the producer sent number 2, or just closed. A resend of number 1 was then acknowledged and dropped.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** a hole in the fix of [84](84-skipped-numbers-acknowledged.md). The restored vnode still knew the producer's claim, so the floor never rose over the lost numbers.

**Fix:** no broker can tell a restore from a restart, but [a client is told](55-restore-wedges-clients.md). The producer then reports nothing under its old claim, and claims again. Calls that were waiting for the connection that brings the news are refused and built anew, since one may be such a report.

Only a broker that has welcomed the client before can tell it: [151](151-unheard-restore.md) covers a producer that reaches none of those. Kafka's producers never go back: see [131](131-kafka-producer-after-a-restore.md).

**Test:** `RestoredClusterNamesTest`.

**Cost:** a restore may stop a named producer that has records under way, with `CONFLICT`. A client may dial a restored broker twice.

# 245. A resend in other batches stopped an idempotent Sarama producer, or was stored twice

**Showed:** with Sarama 1.22.1 on real brokers. After one closed connection, nine of ten producers never sent again, and so did most of those whose listener was killed or stopped. With long retries, four of six stored acknowledged records twice.

**Found by:** a tester of the clients.

**Cause:** Sarama resends the same records under the same numbers, but cuts them into batches anew. The fix of [185](185-other-records-under-used-numbers.md) compared whole batches, and took each piece for other records.
After 10 s that of [225](225-kafkajs-never-recovers.md) restarted the name, and the pieces were stored as new.

**Fix:** a note also has a hash of each record (`RecordHashes`). A batch passes if it agrees with the notes under each number that has been used, and the writers then drop what they have.
Only a record that is known to differ can restart the name. A piece that cannot be compared fails as *unknown*.

**Test:** `RecutResendTest`, and `ProducerBudgetTest.theHashesOfKafkasRecordsAreForgottenForTheNamesUnusedForLongest`.

**Cost:** 4 bytes for each record in the note's Raft entry, and up to 9 MiB of heap for each vnode. They are kept for a name's last two batches, 32,768 for each, and beyond the vnode's budget only for the names used last.
A record that differs passes for a resend once in 2^32 such comparisons, and only if all the others agree. A note and its command each have another field.

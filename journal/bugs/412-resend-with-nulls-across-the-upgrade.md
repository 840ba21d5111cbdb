# 412: a Kafka resend with a null was stored twice across the upgrade

**Fixed**, and never released. To tell a null value from an empty one, nulls had been added to the hashes by which a vnode recognizes a resent batch of KafkaJS or Sarama.
The release had stored hashes without them, so a batch that was in flight at the upgrade looked like another one under the same numbers.

The hashes are as they were. `NullMarks` notes the nulls of a batch's first 127 records beside them, and is not compared where a note has none.
So two batches under the same numbers pass for one only if all that differs is null against empty beyond that record, or which of a record's headers is null.

Test: `ReleasedDirectoriesIT`.

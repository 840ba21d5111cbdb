# 35. A Kafka header's name that was not UTF-8 was changed

**Showed:** `kcat -H` with a Latin-1 name was acknowledged, and stored with U+FFFD in the name.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** Kafka's parser replaces bad bytes in a name before `BatchDecoder` sees it.

**Fix:** the decoder checks the names in the record's own bytes, and refuses the batch with `INVALID_RECORD`.

**Test:** `KafkaListenerIT.aHeaderWhoseNameIsNotTextIsRefused`.

**Cost:** none.

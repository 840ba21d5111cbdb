# 108. One Kafka request whose topic names had one hash code would stop the Kafka listener for over ten minutes

**Showed:** While looking for the siblings of [65](65-colliding-keys.md). Kafka's own class had not parsed a produce request of 224 KB, with 32,000 topics of one name, after ten minutes. Any valid token can send one.

**Found by:** a developer, while looking for the siblings of 65.

**Cause:** Kafka's messages keep their topics in hash tables with linear probing, and growing one takes cubic time when the names collide. The responses to produce and metadata requests have such tables too.

**Fix:** A topic enters those tables under an alias, and then gets its name back (`TopicAliases`).
A review found that `ListOffsets` still took 5 s for 3 MB, since its class puts partitions into a set. It is only ever refused, and is now read only up to 16 KiB. `Fetch` takes linear time.

**Test:** `TopicAliasesTest`.

**Cost:** none was measured.

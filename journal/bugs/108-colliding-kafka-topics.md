# 108. One Kafka request whose topic names had one hash code would stop the Kafka listener for over ten minutes

**Showed:** While looking for the siblings of [65](65-colliding-keys.md). Kafka's own class had not parsed a produce request of 224 KB, with 32,000 topics of one name, after ten minutes. Any valid token can send one.

**Cause:** Kafka's messages keep their topics in hash tables with linear probing, and growing one takes cubic time when the names collide. The responses to produce and metadata requests have such tables too.

**Fix:** A topic enters those tables under an alias, and then gets its name back (`TopicAliases`).

**Test:** `TopicAliasesTest`.

**Cost:** none was measured.

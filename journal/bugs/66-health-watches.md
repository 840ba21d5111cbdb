# 66. A stranger's gRPC health watches exhausted the heap

**Showed:** 509 watches on one connection, each of a service with a name of 8 MB, which gzip made a few KB.

**Found by:** the reviewer of security, for the first list.

**Cause:** Health and reflection were added beside the services that take permits, and a watch keeps its name.

**Fix:** `PublicServices` gives them requests of 1 KiB once decompressed, eight calls for a connection, and permits of their own for streams. `GrpcConnection` closes a connection that has had no valid token: 10 s after its first refusal, at its 500th, or once it leaves 64 KiB unread.

**Test:** `GatewayLimitsIT`, which replaces `HealthWatchIT`.

**Cost:** none.

# 296. A gRPC member was expelled while its request waited for the token's quota

**Showed:** on a healthy cluster, a member with a quota of 64 KiB a second got `UNKNOWN_MEMBER` after a wait of 13 s.

**Found by:** a tester of the clients.

**Cause:** a waiting fetch counts as a heartbeat, but the gateway held the request before the fetch began.

**Fix:** it sends the member's heartbeats meanwhile.

**Test:** `OverQuotaIT.aGrpcMemberKeepsItsPlace`.

**Cost:** two heartbeats a second, as for any waiting fetch.

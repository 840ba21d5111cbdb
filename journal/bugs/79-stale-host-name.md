# 79. A broker at a new IP address was out of its peers' reach for 20 s

**Showed:** A broker returned under its name at another address, as a pod does, and said that it was ready. When the next was stopped, no record was stored for 19 s.

**Found by:** the reviewer of operations, for the first list.

**Cause:** The JVM keeps a name's address for 30 s, and a failed look-up for 10 s.

**Fix:** Brokers and the `keel` command keep either for one second. The Java client leaves its application's JVM alone, and its page says what to set.

**Test:** `CommandLineIT.aHostNameThatMovesIsLookedUpAgain`.

**Cost:** While a peer is being dialled, up to one look-up a second for its name. A DNS server's own TTL still adds to the wait.

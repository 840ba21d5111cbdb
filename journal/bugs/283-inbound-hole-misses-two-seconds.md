# 283. After the fix of 249, a link that dropped large packets inbound often cost about 3 s

**Showed:** on three real brokers of a busy machine, the longest produce was 2.6 to 3.0 s in six of ten such faults.

**Found by:** a tester of the fix of 249.

**Cause:** clients doubled their timeouts for the deaf broker, and too few pings were padded. [Bug 249](249-mtu-black-hole.md) has the details.

**Fix:** there too. One of ten such faults then passed 2 s, at 2.1.

**Test:** `WatcherTest.soIsOneThatGoesDeaf` and `MtuBlackHoleTest`.

**Cost:** that of 249.

# 186. A gRPC member's cursor was called invalid when one of its topics was made again

**Showed:** on real brokers, in Python's documented loop over two topics. One was deleted and made again while the member handled a batch. Two polls later `INVALID_CURSOR` ended the loop, in 6 runs of 6.

**Found by:** a tester of the clients.

**Cause:** a gateway keeps a member's streams open between fetches. It asked the coordinator for a new generation only if the look-up failed during a fetch, and otherwise kept the failure for the next.

**Fix:** `FetchOperation` asks when it is about to answer with that failure, whenever it arose.

**Test:** `RemadeBetweenFetchesTest`.

**Cost:** none.

# 72. 509 gRPC streams with long producer names exhausted the heap

**Showed:** Each `Produce` stream had a name of 8 MB, and stayed open.

**Found by:** the reviewer of security, for the first list.

**Cause:** A name had no limit, and no budget counted what an open call keeps of its request.

**Fix:** A producer's name has at most 1,000 characters. Every other call is charged eight times its longest request, against 256 MiB for all calls, until its work has ended.

**Test:** `GatewayLimitsIT`, which replaces `LongProducerNameIT`.

**Cost:** a longer name is refused.

# 68. Tiny HTTP headers or Kafka requests exhausted the heap

**Showed:** Unfinished heads of thousands of empty headers, or pipelined `ApiVersions` requests of 14 bytes, on as many connections as a listener admits, with no token.

**Found by:** the reviewer of security, for the first list.

**Cause:** Budgets counted bytes on the wire, and all that one read brought was decoded, at twenty times its size.

**Fix:** An HTTP request has at most 100 headers. `InputGate` decodes 1 KiB at a time, and no more while a request waits. `KafkaConnection` begins no request while it is paused, and only eight before authentication.

**Test:** `HttpServerTest`, `InputGateTest` and `GatewayLimitsIT`, which replace `TinyElementsIT`.

**Cost:** an HTTP body passes the decoder in pieces of 1 KiB. That was not measured.

# The HTTP and gRPC listeners against their specifications

A gzipped gRPC request of 10 MB got `UNKNOWN` and logged a stack trace, where the same request uncompressed got `RESOURCE_EXHAUSTED`. So both listeners were gone through for
other differences from gRPC's `doc/statuscodes.md` and from RFCs 9110, 9112 and 9457. `GrpcApiIT` and `HttpServerTest` have the cases.

## Changed

| Case | Was | Is |
|---|---|---|
| A gRPC message over its limit, once decompressed; over 1 MiB outside `Produce` | `UNKNOWN`; `INVALID_ARGUMENT` | `RESOURCE_EXHAUSTED`, after the answers to the requests before it |
| One that cannot be decompressed or parsed | `UNKNOWN`; `INVALID_ARGUMENT` | `INTERNAL` |
| No request in a unary call; a bug in the broker | `INVALID_ARGUMENT`; `UNAVAILABLE` | `UNIMPLEMENTED`; `UNKNOWN` |
| `Date`; `HEAD` in `Allow` | absent | sent |
| A whole URL as the target | 404 | served, and its host is checked in place of `Host` |
| `Host` missing, repeated or malformed | ignored | 400 |
| A long URL; long headers | 413 | 414; 431 |
| A transfer coding beside chunked; a compressed body | "not valid JSON" | 501; 415 |
| `If-Match`, `If-None-Match: *`, `Content-Range` | ignored, so a `PUT` meant only to create could alter a topic | refused |
| An unknown method; another major version | 404 or 405 | 501; 505 |

## Left as it is

- `PUT` answers 200 when it creates a topic, where RFC 9110 asks for 201, and `CreateTopic` says `FAILED_PRECONDITION` where `ALREADY_EXISTS` would fit. Both are documented, and programs compare them.
- A caller that closes its sending side counts as gone. The socket does not tell the two apart, and a long poll must end when its caller leaves.
- A second message in a unary gRPC call is ignored. Refusing it would make every call wait for the end of its stream.
- A gRPC call that exceeds the budget for partly arrived messages is cancelled, since only that makes the library free its buffers.
- A request with one bad record is refused whole, by that record's index, and stores nothing. Its records have consecutive numbers, so storing the others would leave a gap.
  The Python and Node producers halve such a batch until the record fails alone. For the same reason a named Java producer still stops at its first failure.

## Refusals leave a trace

Each failed request is counted, and logged at `INFO` under the log's limit for each kind of line. `WARN` would have made a readiness probe before `cluster init` a warning of a healthy start.
One tracer counts gRPC's, because the library itself refuses an uncompressed message that is too large, and no handler sees that.

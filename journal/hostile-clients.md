# Hostile clients: limits, fuzzing and floods

## The problem

Memory had budgets on every listener, but connections had almost none. One address could take all 10,000 HTTP connections or all 4,096 gRPC calls. gRPC and Kafka had no limit on connections.
A socket that sent the preamble and then a byte a minute never had to say hello. Together they could take every file descriptor, and a broker that cannot open a file stops.

## Connections

| Option | Why not |
|---|---|
| A fixed limit for each address, as Kafka's `max.connections.per.ip` | Too low for a NAT or a load generator, or too high to protect anything. |
| Refuse new connections when full | Whoever came first shuts out everybody else, brokers and health probes included. |
| Limit the rate of accepting | Well-behaved clients would wait in the kernel's queue behind the flood. |
| **When full, the address with the most connections gives one up** | Chosen: it needs no setting, and costs a NAT nothing while there is room. |

None of the first three was measured. Half-open connections have places of their own, so a broker needs no reserved port: it is half-open until its hello, and is not counted after it.
A hostile client that completes its handshakes behind the same address as well-behaved ones can still keep their new connections out.

## What the fuzzers found

- **Behind a correct checksum, storage believed every length, count and offset.** It stopped with a bare exception, or allocated whatever was claimed. Such a file now stops the broker with its name.
  It does not count as damage: a decoder's bug would then make every broker quarantine its disk at once.
- **A compressed block's length** allocated up to 32 MiB at each read, before zstd refused it. It is now compared with the zstd frame's own.
- **An index entry that pointed at four zeros** passed as an empty block with its checksum, and stopped the broker. That is now damage.
- **Nothing in the decoders of the network, nor in the brokers' handling of requests.** The first `requests` fuzzer also found nothing in ten minutes, but its coverage showed that no commit had ever succeeded.
  It now alters the requests of a live member, and reaches 33 of `CommitProposer`'s 35 lines where it had reached 9.

Inputs of 1 KiB cannot show that a frame of 16 MiB decodes to millions of objects. That was found by reading, and `WireInput` now counts them.

## What the flood found

- **Oversized messages took the thread that well-behaved clients share.** `ReadThrottle` now reads at 16 MiB a second whatever exceeds 2 MiB plus twice a connection's valid bytes.
- **gRPC kept evicted sockets open** for its graceful shutdown: 4,219 connections were in memory under a limit of 1,250. An eviction now bypasses the pipeline.
- **A timer kept each closed Kafka connection in memory** for 30 s.
- **HTTP clients stalled while thousands of connections opened**, for 221 ms at p99. The likely cause is that `accept` blocks while Linux grows the table of file descriptors. HTTP now accepts on a thread of its own, and that p99 is 38 ms.

## What the floods still miss

No broker stopped, and no call of a well-behaved client failed. These are single runs of [`keel-lab flood`](../docs/fuzzing.md#floods) at e7e28bdf, on 32 cores, with a limit of 20,000 open files ([raw](results/flood.txt)):

| Flood | Connections a second | Delivery p99 in ms, usual and flooded | HTTP publish p99 in ms | Within twice |
|---|---|---|---|---|
| `GARBAGE` | 9,300 | 7.8, 12.3 | 12.0, 16.5 | yes |
| `OVERSIZED` | 5,500 | 8.1, 14.1 | 9.8, 17.7 | yes |
| `HALF_OPEN` | 1,100 | 7.2, 9.4 | 8.5, 12.9 | yes |
| `SLOW` | 2,300 | 7.5, 17.9 | 10.9, 38.1 | **no** |
| all four at once | 13,700 | 8.0, 70.3 | 9.9, 260.7 | **no** |

Under all four, a broker has GC pauses of 40 to 72 ms, and the flood competes with the brokers for the machine's cores. The pauses probably come from copying thousands of new connections' objects,
among them those of closed gRPC connections, which a timer of gRPC keeps for 10 s.

With `--secure` the brokers have TLS and access tokens. The flood makes TLS handshakes, and half of its connections to Keel's protocol and HTTP show a token with one small right.
In two runs of all four kinds, on 32 cores at a load average of 80 to 130, no broker stopped and no well-behaved call failed. Both missed the limit on p99, which rose 3 to 12 times.

# TLS

## The problem

A broker believed any `Hello` that carried a disk id, so whoever reached its port could send Raft and replication messages. Three things made TLS more than a handler in a pipeline:

- `SocketWriter` sends small writes straight to the socket, which would be plaintext beside an `SslHandler`.
- `RealConnection` took any exception but an `IOException` for a bug, and stopped the broker. Netty reports bytes that are no TLS record as a `DecoderException`, so five bytes from any client would have done that.
- When a zone of 400 brokers is lost, about 60,000 clients each dial two or three of the other 267 within a second. That is about 560 handshakes for each broker, just when its data and control loops are busiest.

## The design

**Netty's `SslHandler`, with the direct write turned off under TLS.** Driving an `SSLEngine` by hand would keep the direct write, at the price of our own record handling. It was not built or measured.
BoringSSL does the cryptography on Linux for x86-64, and the JDK elsewhere. Keys are ECDSA on P-256, and only TLS 1.3 is spoken.

**Handshakes have their own loops.** An incoming one runs on the listener's loop, before the preamble, and an outgoing one on `TlsDialer`'s. The socket then moves to the loop that serves it.
So a flood of incoming handshakes takes one core at most. `ConnectionLimiter` bounds them to 4,096 at once and to 10 s each, and a dial's handshake has 5 s.
The listener cannot tell a broker from a client before the handshake, so a broker's dial waits behind the clients' that came first.

**A broker is whoever has a certificate from the CA with the URI `keel://broker`.** The signature alone would not do, since a company's CA signs for other services too.
The certificate is not tied to a disk id, which changes whenever a disk is replaced.

**A broker makes a handshake with itself, in memory, whenever it loads its files.** That one check finds a wrong CA, name or key, and a key that was replaced before its certificate.
Each load has new session ticket keys, so a CA that has been removed resumes no session.

## The cost of a handshake

`HandshakeBenchmark` has 560 clients dial one listener at once, over loopback, on an otherwise idle machine of 32 cores, at 2c16fd07. Cells give rounds 2 to 5 ([raw](results/tls-handshakes.csv)).
CPU is in microseconds for each connection, with its accept and its first frame.

| Handshake | Listener's loop | I/O thread | Data loop | Client | All served, ms |
|---|---|---|---|---|---|
| none | 100 to 133 | 69 to 91 | 13 to 18 | 778 to 975 | 161 to 178 |
| full | 545 to 629 | 119 to 146 | 29 to 36 | 1,815 to 2,204 | 322 to 376 |
| resumed | 376 to 425 | 93 to 115 | 15 to 20 | 993 to 1,497 | 219 to 255 |

A full handshake adds about 0.5 ms of a broker's CPU, so a zone's loss adds about 0.3 s of one core. The first round of full handshakes, before the JIT compiler had warmed up, took 599 ms.
A client waits 900 ms before it fails its calls, and keeps the dial for 2 s. So the margin is two to three times, on an idle broker. **No zone was lost under TLS on a large cluster.**

Resumption saves only a third, since TLS 1.3 still exchanges keys. It also helps only a client that returns to a broker that it has used, and after a zone's loss most dials are to other brokers.
Tickets that any broker accepts would need a key shared by all, and a client that skips the check of the name, so they were left out.

## The cost of traffic

[The performance page](benchmarks-up-to-9e5c7478.md#with-tls) has it: a sixth fewer events for each core, and twice the p99 on the slice. No profile was taken, so the split between encryption and the lost direct write is not known.
The first thing to try is that under TLS a broker's data loop encrypts its replication traffic itself.

## Tests

`TlsClusterIT` puts a recording proxy before every listener of three brokers, and checks in the kernel's table that no open connection bypasses them. Every stream must be TLS records throughout, and the same run without TLS must show the record on every listener.
`TlsListenerTest` fails without the check of the `Hello`, and without the handling of `DecoderException`. Its first case for that, a record with a wrong authentication tag, passed either way, so it now also sends bytes that are no record.
`keel-lab chaos --tls --seed 1 --brokers 5 --seconds 150 --slack 3` kept every promise through 13 faults, and so did seed 2 through five partitions ([raw](results/tls-chaos.jsonl)).

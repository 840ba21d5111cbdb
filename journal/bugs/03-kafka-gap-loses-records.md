# 3. The Kafka listener acknowledged a resent batch and dropped it

**Showed:** a producer that sent batch N+1 on a new connection before it resent N had N acknowledged, and never stored. franz-go does that with its defaults.

**Found by:** the reviewer of the clients, for the first list.

**Cause:** sequence numbers were checked only within a connection. A writer sees only its own range's records, so it cannot notice a gap, and took every lower number for stored.

**Fix:** the topic's vnode keeps, for each name, the number below which all is stored. The listener reports it before it acknowledges a batch (`MarkStored`), and a connection's first batch
is refused, with an error that clients retry, if it begins beyond that (`ClaimName`). A topic that does not know the name takes any first number, as Kafka does; a lower one is then refused for good, and never acknowledged.

**Test:** `KafkaSequenceGapIT`, and `IdempotentProduceTest.aBatchIsRefusedUntilTheOneBeforeItIsStored`. franz-go itself was not run again: Debian has no package of it.

**Cost:** an idempotent batch waits for a Raft entry after its records, so its acknowledgment takes about twice as long, and needs the vnode's majority. On a busy machine one Java producer with the default settings fell from 34,000-43,000 records a second to 19,000-23,000 (two short runs each). Two new requests and commands.

# Records are the schema

**Problem.** Every message, Raft command and snapshot needs bytes that a later release can still read. The code wants
records with their own types (`Term`, `DiskId`) and sealed interfaces to `switch` over.

**Options.** Only the last was built; the others were rejected by argument, not by measurement.

- *Generated Protocol Buffers classes.* They are neither records nor sealed, and an id is a bare long. So each type would
  exist three times: in a `.proto` file, as a record, and as a mapping between them, which is where a field gets
  forgotten. Each message would also be built twice on each side.
- *An encoder written by hand for each type.* Quick, but it is the same repetition, and each decoder has to be made safe
  against bad input on its own.
- *A codec derived from the records, in the Protocol Buffers wire format* (de7e223). One decoder to harden and fuzz. A
  record's constructor checks all that arrives. Old readers skip new fields by that format's usual rules.

**What it costs.** Reordering a record's components silently changes the format. So did renaming a variant, until [tags were made explicit](names-and-tags.md). `Codec.schema()`
prints the layout so that a test can pin it. Primitives were boxed on their way through method handles, until
[the codec was compiled](compiled-codec.md), which also replaced the two walks below.

**Choices within it.**

- Numbers are zigzag varints: -1, which means "absent", takes one byte and not ten. A random id takes nine or ten.
- A value is walked twice, to measure and then to write, so the result is one array of the exact size and a payload is
  copied once. Decoding copies no payload.
- A list is a message around a repeated field. For two bytes, lists can nest and be nullable with no special case.
- The plan was to use protobuf-java's coded streams. What they would have supplied is a varint loop, since the slicing of
  `Bytes`, the lengths of nested messages and the one kind of exception had to be written anyway. The library is kept
  for the tests, which check both directions against it.

**Measured**, on a shared machine, with a throwaway loop on JDK 25: a `BrokerLiveness` is 28 bytes, and encoding and decoding it
took 427 to 860 ns over three runs of two million. The first use in a fresh JVM took 64 to 102 ms, which is why a record
is examined only when it is first sent or received.

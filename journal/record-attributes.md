# A record is kept as it was sent

## The problem

At 9e5c7478 a record was a key, a value and a map of texts. Ordinary producers of Kafka showed what that loses: one binary or repeated tracing header failed its batch of 100,
a deletion was read as an empty value, and migrated history was dated on the day of the migration. A record needs a null value, a list of headers and the producer's own time.
Stored records must stay readable, and a record without these must not grow.

## The format

A packed record is three fields, each a length and bytes: key, headers, value. The headers are fields too, in pairs.

| Option | A plain record | Outcome |
|---|---|---|
| A byte of flags in each record, under a new batch flag | 1 byte more | Not built. Two layouts for ever |
| A batch flag only when some record needs it | the same, unless it shares such a batch | Not built. A delivery of part of a batch, and a batch with its duplicates dropped, carry no flags, so each would have to repack |
| Reserved header names | the same | Not built. A stored record may have any name already |
| **A last field of the headers that has no partner; and `80 00` for null** | the same | Chosen |

The release's writers refused an odd number of fields, so no stored record has one. Its packer never wrote a zero in two bytes. A record describes itself, so only the packer and the scanner changed.
A null costs 1 byte more than an empty field, and an event time of today 8 bytes.

The unpaired field holds the *attributes*: flags, and varints for each flag. They do not count against the limit on a record's size, since a Kafka record at the limit would otherwise be refused for its timestamp.
A writer refuses unknown flags and padding, which bounds them. Flag 4 is free for the hash of a keyless record that is spread over the ranges: `RecordScanner.keyHash` is the one place that would read it, and only for an empty key.

## The interfaces

`value` and `headers` keep their types, so a tombstone's value is empty, and the map has each name's last value if that is text. Showing an earlier text in place of a later binary value would have given a stale answer.

- **JSON** has `headerList` whenever there is a header, so a reader needs no fallback. Text headers are thus printed twice.
- **gRPC** would have paid that on its fast path. Its list is sent only if the map cannot hold everything, or in place of the map if the request says `header_list_only`, as Python's and Node's do. A Protobuf map has no order, so "only when needed" alone was not enough.
- **Python's `Record`** stays a tuple of six, so that unpacking it still works. The three new fields are attributes.

## The cost

Nanoseconds for a record of 256 B, at 9e5c7478 and after. Each is the best of many rounds in one process, without a network, on a machine that was busy with other work. Differences of a tenth are noise.

| | No headers | Two text headers |
|---|---|---|
| Java, build and pack | 25 → 28 | 154 → 140 |
| A writer's validation | 15 → 15 | 72 → 30 |
| Java, unpack and call `headers()` | 12 → 13 | 70 → 113 |
| Python, `send` | 3,010 → 3,050 | 4,570 → 5,060 |
| Python, decode | 1,310 → 1,050 | 3,080 → 2,540 |
| Node, `send` and encode | 440 → 460 | 1,310 → 1,420 |
| Node, decode | 790 → 800 | 1,150 → 1,340 |

A writer now counts headers where it used to decode them. A Java reader pays as much more, and again at each call of `headers()`, which builds the map.
Node's first version built the map through a `Map` and checked each value with `isUtf8`: 1,740 ns.

## Pinning the release's directories

`formats/clusters` was made before the format changed. The first archives took 28 MB each, nearly all of it the random filler of `reserve`; without that they take 260 kB.
A producer's name expires a day after its last use, by the time of day, so the test would have passed for one day only. It runs the brokers with `keel.clockOffsetMillis`, five minutes after the archive's end.
The test starts on unpacked copies. Its checks also passed once on the very directories that the release had left, stopped and killed.

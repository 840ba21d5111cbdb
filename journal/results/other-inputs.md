# Plain use, tried again with other inputs

On three brokers of `keel dev`, on a busy machine. Each trial ran once.

| Kind | Tried | Result |
|---|---|---|
| Whole records | 11 records from Python, copied by Java, Node, HTTP and `consume --json \| produce`: 1,000 headers, empty and null ones, odd names, event times from -2^63 | All equal, but in Node: it rounds an event time past 2^53 and refuses to send it, and has a header `__proto__` only in `headerList` |
| Kafka | Those records and one of 3 MB, by librdkafka with zstd and `acks=0`; `kcat -C` | Only the large one is dropped, and it is logged. The consumer is told "not supported" |
| Typed and saved | 7 files for `produce`, 7 config lines, 9 times, 3 durations; a broker under the clients' `KEEL_GRPC` | Each is understood, or refused with its cause |
| Lag | A topic that its group no longer reads; a stopped group | Both are named. `cluster status` missed the second: **fixed** |
| Console | Topics `_audit`, `...`, `-x`, `.hidden`, `__proto__`, and one of 249 characters | All open. The long name hid every other column: **fixed** |
| Programs of 9e5c7478 | Its six Python and Node samples, on old and new clients; its Node client's tests; its public Java signatures | All work. Only `GroupInfo`'s constructor is gone |
| Brokers of 9e5c7478 | New Python and Node clients | [Bug 430](../bugs/430-new-clients-lose-headers-on-old-brokers.md): **fixed** |
| `subscribe` | 200 handlers of 50 ms, with runs of 50 and 333 | 3,950 and 3,953 records a second; a rebalance takes 0.32 and 0.28 s. [Two faults](../bunched-keys.md#what-the-first-version-missed) elsewhere: **fixed** |

Up to three member processes also read two topics with runs of 1 to 400, while ranges split and merged. Every beginning and end of a handler was checked.

| Faults | Records in two runs | Lost | Begun before its predecessor ended | Repeated |
|---|---|---|---|---|
| 20 joins, and clean stops | 506,394 | 0 | 0 | 0 |
| Also 13 members killed, 5 frozen for 12 s, and 3 brokers killed | 463,628 | 0 | 0 | 21,720, each involving a killed or frozen member |

None of the changelog's breaks in the clients or listeners was undone. A null value failed before. The documents never offered an address without a port, an unknown option or a condition,
and a mistyped `tlsCa` sent the token in plain text. The statuses that changed are those of malformed or oversized requests.

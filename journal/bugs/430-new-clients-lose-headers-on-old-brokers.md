# 430: new Python and Node clients lost headers on a broker of 9e5c7478

**Fixed.** They sent every header in `header_list`, which such a broker skips, as it does `tombstone` and `event_time`. Each send was acknowledged.
Python's readers also lost the headers that were stored, and `lag` gave an empty list.

A topic's description, which a producer already asks for, now has `whole_records`. Without it, text headers go in the old map, and any other such record is refused with `UNSUPPORTED`.
A producer asks again before it refuses, so it notices an upgrade. Sending each header in both fields was not built: it doubles their bytes for ever, and still loses the rest.

Tests: `test_old_brokers.py` and `old-brokers.test.js`.

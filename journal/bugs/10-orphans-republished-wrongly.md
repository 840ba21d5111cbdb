# 10. The documented recovery of orphaned records corrupted them

**Showed:** `orphans export | produce` split a value at its line breaks and dropped headers, and `discard` then gave up the only copy.

**Found by:** the reviewer of operations, for the first list.

**Cause:** A line of `KEY<tab>VALUE` cannot hold every record, and `produce` reads nothing else.

**Fix:** `keel orphans republish` publishes the records as they are, under a producer name taken from the segment, so a repeat or a second holder stores nothing twice. A plain export fails on a record that a line cannot hold.

**Test:** `OrphanCommandsIT`.

**Cost:** one more command.

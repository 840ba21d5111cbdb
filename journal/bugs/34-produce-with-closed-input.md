# 34. `keel produce` with its input closed published 146 MB of garbage

**Showed:** `keel produce arrivals <&-` stored 944,555 records, and exited with 0.

**Found by:** the reviewer of operations, for the first list.

**Cause:** The JVM opened its own `lib/modules` as descriptor 0, and the command read that.

**Fix:** `bin/keel` opens `/dev/null` in place of a closed input or output. The output is opened only for reading, so `keel consume` still fails, and commits nothing.

**Test:** `CommandLineIT.aClosedInputIsEmpty`.

**Cost:** None.

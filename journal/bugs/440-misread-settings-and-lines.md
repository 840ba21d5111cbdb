# 440. A comment became part of a broker's directory, and a byte order mark part of a key

**Showed:** With `data=keel-data  # the SSD`, a broker started on a new, empty directory. `keel produce` stored a file from Windows with another first key, and a CR after each value.

**Found by:** trying files as people save them.

**Cause:** `java.util.Properties` keeps comments and quotes in a value, and `produce` split bytes at line feeds.

**Fix:** [Such input is read, or refused with its cause](../typed-and-saved-input.md).

**Test:** `FlagDefaultsTest` and `RecordLineReaderTest`.

**Cost:** Binary input needs `--input raw`.

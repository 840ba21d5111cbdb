# 242. A named batch with a wrong length stopped the broker without an explanation

**Showed:** in `bin/fuzz disk`, as an `IndexOutOfBoundsException` at a read. It needs wrong contents behind a correct checksum.

**Found by:** the fuzzer of disks.

**Cause:** the fix of [172](172-name-unknown-to-the-survivor.md) stores a name after a batch's records, and its length was not checked.

**Fix:** `NamedOrigin` checks it, so the stop names the broken invariant.

**Test:** the input is in the fuzzer's corpus, which `bin/test` replays.

**Cost:** none.

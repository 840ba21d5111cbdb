# 224. A cache volume that hung made a broker useless as one of two, while it reported itself healthy

**Showed:** with one broker's cache volume frozen, a SIGTERM to another made all 20 of 20 produces fail until it was back. The status named no problem.

**Found by:** a tester of the fixes of 109 and 180.

**Cause:** the [off-volume watermark](109-rollback-without-a-witness.md) was written on the `metadata-files` loop, with no limit on the wait. That loop also saves peers' watermarks, maps and tokens.

**Fix:** the file has a thread of its own (`TimeLimitedFile`). A write is awaited for 250 ms, and not at all while an earlier one is overdue; the latest is made when the volume answers. A start waits 10 s for its read. The log warns once.

**Test:** `TimeLimitedFileTest`.

**Cost:** a hand-over between threads for each save of the watermarks, not measured. While the volume hangs, the file cannot show a rollback, as when it is read-only or full.

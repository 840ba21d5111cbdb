# 53. A nightly job with 5,000 new names was refused from its eleventh night

**Showed:** a range that was written in one burst a day kept its names for 24 days.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** names aged only at a seal, by at most an hour each time.

**Fix:** the vnode admits, dates and expires names itself, by the majority's clock and without any seal. See [31](31-name-under-a-wrong-clock.md).

**Test:** `NamesOfAQuietRangeTest`.

**Cost:** as for 31. A range is now rolled once, and not hourly for a day, to forget producers that have gone.

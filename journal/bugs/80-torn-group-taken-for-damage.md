# 80. A torn journal group passed for damage, so a power cut quarantined a sound disk

**Showed:** After a plain power cut a start said that the journal was damaged. The torn group held a unit with exactly 20 bytes of entries.

**Found by:** the reviewer of storage, for the first list.

**Cause:** A unit's header and its body both began with the file's salt and ended in a checksum. So such a body was a valid header, and seemed to prove that the torn unit had been flushed.

**Fix:** A body begins with the salt's complement.

**Test:** `TornJournalGroupTest`.

**Cost:** The journal's format is now version 5, and older data is refused.

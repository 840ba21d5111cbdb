# 320. `orphans republish` stores a record twice if its resend is in another orphaned tail

**Showed:** on the simulator, a late rollback took back a record, and a second one took back its resend. Republishing both tails stored it twice.

**Found by:** a developer, while fixing 307.

**Cause:** the search for resends read only the topic.

**Fix, for tails that are listed together:** the command reads all of the topic's tails first (`RepublishPlanner`). If two overlap in a producer's numbers and in their keys, it demands that both are named, and the later stores the records that they share.
It does not leave those to a tail that is not named, since the operator may discard that one.

**Fix, for a tail that is listed later:** each republished record carries its first producer and number (`RecordOrigin`), and the search matches on those and the contents. It also carries its tail, so a repeat of the command passes over its own records, and numbers them as before.
Records that were republished by an earlier version have no origin.

**Test:** `ResendInAnotherTailTest`.

**Cost:** about 23 bytes for each republished record. The search reads the tail's keys to the end of the topic, where it used to stop after an hour or a day. Each run reads every listed tail of the topic, and is refused if the holder of one does not answer. `--accept-duplicates` passes over those that are not named.

# 320. `orphans republish` stores a record twice if its resend is in another orphaned tail

**Showed:** on the simulator, a late rollback took back a record, and a second one took back its resend. Republishing both tails stored it twice.

**Found by:** a developer, while fixing 307.

**Cause:** the search for resends read only the topic.

**Fix, for tails that are listed together:** the command reads all of the topic's tails first (`RepublishPlanner`). If two overlap in a producer's numbers and in their keys, it demands that both are named, and the later stores the records that they share.
It does not leave those to a tail that is not named, since the operator may discard that one.

**Open:** a tail whose holder is away is not yet listed. If the other is republished before it returns, the record is stored again. The first copy then bears the command's producer name, and not the original's, so only its contents could match, and to leave out an equal record of another number would lose it.
A fix needs the original's name and number in each republished record, which was not built. To avoid it, bring back every broker that will return before you republish.

**Test:** `ResendInAnotherTailTest`. Its last test is expected to fail.

**Cost:** each run reads every listed tail of the topic, and is refused if the holder of one does not answer. `--accept-duplicates` passes over those that are not named.

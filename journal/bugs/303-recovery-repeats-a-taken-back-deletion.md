# 303. A vnode's recovery deletes a live topic, by a deletion that a late rollback had taken back

**Showed:** on the simulator. A [late rollback](109-rollback-without-a-witness.md) took back a topic's deletion, and the topic took more records. The witness returned only once the vnode had lost its majority. The recovery, from an up-to-date survivor, deleted the topic and every copy.

**Found by:** a developer, while fixing 273.

**Cause:** a recovery took any one broker's word that a topic had been deleted. By reading, a second recovery did the same to a topic whose deletion the first had undone, with no rollback.

**Fix:** what a broker keeps of a deleted topic has the term of the deletion (`DeleteCopy.ofTopic`). A recovery ignores it if the topic has a segment of a later term, or the survivor has the topic and a command of a later term.
A deletion that has the higher term is [326](326-recovery-believes-higher-taken-back-terms.md).

**Test:** `SecondRecoveryTest.aDeletionThatWasGivenUpDeletesNothing`.

**Cost:** none. The term is within a number that was stored already.

# What a commit covers

**Problem.** At e470320 a commit left alone the keys that its member no longer held, and answered ok. The caller then billed their
records, and so did the next holder. An HTTP member got there with no fault, by releasing with an older cursor or by joining again.
The opposite mistake is as bad: a caller that is refused does not bill, so the resend of a commit that took effect must not be refused.

**Options.** Only the last was built. The others were rejected by argument, and nothing here was timed.

- *Refuse any cursor that names a lost key.* That refuses the resend of every commit that released.
- *Compare with the committed cursor.* Once the successor has committed, an uncovered cursor looks covered.
- *Keep each member's last commit for ever.* A group's state would grow with its age.
- *Keep where the committed cursor stood at the last few handovers* (`HandoverHistory`). A key has one holder in a generation, so the
  first handover after a cursor's generation tells exactly what that member had committed. Forgetting makes an answer unknown, never wrong.

A fetch is judged like a commit, since the next cursor stands for the earlier records and no longer names their keys. The cursor of
another member is never ok to commit, even if it was covered: the coordinator cannot know that the two members are one application.
A stale token was at first always refused, since that answer asks for a resend. But a caller that reads only the outcome would skip a bill, so it is now
refused only if the cursor is uncommitted. A new commit of a cursor that has not moved cannot be told from a resend, and is unknown too.

The coordinator sees positions, not records. So it also refuses a cursor that has moved over no record of the lost keys, which costs a
fetch from the committed cursor. The library avoids that by committing such stretches with its release.
It then leaves released keys out of later commits, which so do not depend on the handovers that the group remembers.

## Cursors from the future

- *The coordinator asks the topic at each commit.* Nearly every commit is beyond what it last heard, so each of 60,000 groups would
  add a ReadIndex round and a call to a writer, and no commit would finish while a writer fails over.
- *Whoever hands out a cursor checks it.* This was built first, and trusted any program that [writes Keel's frames](bugs/104-commit-from-the-future.md).
- *Signed cursors.* Clients make cursors, so each would need the secret.
- *The writer signs its acknowledged end, and the commit brings that.* This was built. The key derives from the bootstrap token; without access tokens it is public, and stops only mistakes.
  A client keeps the latest `SignedEnd` of each range, and cursors stay as they were. For positions that none covers the coordinator asks the
  topic's vnode, which asks only the writers concerned. It asks too when a group starts from a cursor.

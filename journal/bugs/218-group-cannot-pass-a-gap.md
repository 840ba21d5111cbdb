# 218. No operator could get a group past a gap without taking a record from it

**Showed:** after a vnode's recovery that lost nothing, every billing worker ended with `POSSIBLE_GAP`, at every start. The command that the documents suggested, `keel consume --group billing --skip-expired --max 1`, committed a record that no worker got: 80 were owed, and 79 billed.

**Found by:** a tester of the fix of [171](171-silent-loss-at-the-end.md).

**Cause:** only a member could skip, and only at a gap that it had reached. A deployed service had to be changed, and then skipped every later expiry too.

**Fix:** `keel group skip GROUP`. Each of the group's topics notes the group and its floor (`GroupSkips`), and a member's `Locate` names its group. Such a member is not refused at the gaps that there were then, nor below that floor. A new gap ends all of a topic's skips.

It moves no cursor. A command that joined and committed a skipped cursor would hold only some keys of a running group, and would have to be repeated for each range of a group that is behind.

**Test:** `GroupSkipTest`, and `LostDisksIT.lostVnodes`, which follows the procedure.

**Cost:** a topic remembers up to 1,000 groups, each with a floor. A skip outlasts its group's deletion. It is in the `keel` command only, like `cluster recover`. Format: a request, a command, a snapshot item, and a field of `Locate`.

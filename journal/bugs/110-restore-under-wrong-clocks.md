# 110. After a restore under a majority of wrong clocks, a saved cursor skips new records

**Showed:** all brokers were restored while their clocks were a year behind. A cursor from before was refused as beyond the end, until the clocks were right and the range next failed over. It then skipped all that lay between. If the clocks were instead a year ahead at some failover before the backup, the cursor skips at once and ids are used twice, at any restore in that year.

**Cause:** the [gap after a restore](04-restore-skips-new-records.md) comes from the time of day. The restart after the backup and the one after the restore begin from the same disks, and nothing else on the brokers says which is the later.

**Open:** one wrong clock no longer matters. For more, no rule on positions alone can work, for the reason above. These were weighed, and none was built:

- **Skip a fixed distance.** Both restarts skip the same one.
- **Skip a random distance.** Half of the time the old cursor is still ahead, and a later skip passes it.
- **Refuse the cursor.** This would work with no clock: each such seal draws a random epoch, a topic remembers its epochs, and cursors and ids name theirs. It changes every cursor and id, and is the fix left to try.

**Test:** `RestoreUnderWrongClocksTest`, whose two cases with all clocks wrong are expected to fail. Those with one wrong clock are the controls.

**Cost:** none.

# The checker orders a key's holders by generation, not by time

**The problem.** "A member never resumes behind a commit that finished before it asked" is the natural check, and it is
wrong for a `GroupConsumer`. The library fetches ahead, so a poll can begin after a successor's commit and still hand out
records that were fetched, rightly, before it. That came from reading the client's contract, not from a false alarm.

**Options.** None was measured; they differ in what they can find.

- Record every attempt inside the library. That is exact, but the checker would then trust the code that it checks.
- Date a resume from the member's join. That raises no false alarm, and excuses nearly everything.
- Cut what each member received of a key into stretches, one for each generation, and sort those by generation. No
  stretch may begin below an ok commit of an earlier one, whenever that commit was made. A stretch that does not go
  straight on from the one before must begin exactly at a commit that was not refused.

**The choice** is the last. It needs no clock, and one rule covers a cursor that goes back, a commit that lands behind a
successor's back, and double billing. Its price is that a library's members say nothing about fencing by term, so every
run also has members that keep their own token and try the old one on purpose.

A cursor is named by its client and the number of records that the client had received. So the checker keeps one list
for each client and key, and no table of positions for each cursor.

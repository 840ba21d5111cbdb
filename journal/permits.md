# Delivering by permit

## The problem

[Asking](fencing-fetches.md) puts a message to the coordinator, and a ReadIndex round, on every delivery. For small streams that is
one question for each record and group.

## What was built

A stream's first batch is asked for. At a live writer the answer is also a *permit* (`Permits`, `StreamPermit`), and later batches go at once.
Before a coordinator shows a new token or acts under it, it has the vnode of each of the group's topics reach every writer, or seal
its segment (`PermitRevocations`, `PermitRevoker`). It grants nothing meanwhile. So a record that is produced after anyone has seen the new token
meets a writer that must ask again, or one that cannot commit it.

It is simpler than it was first designed to be:

- **Refusals, and a leave, do not wait for the revocation.** A token is stale from the first *ok* that shows or uses a later one, and
  these show none. A member that has left is still refused at once, since its next fetch is a new stream.
- **A revocation carries no token.** Streams just ask again, so a late or repeated one costs a question and nothing else.
- **The first batch is always asked for**, where the design had a writer's own empty round stand for it. That needs no new kind of round.
- **It is lazy.** The first request that needs the new token starts it, and after a change of term [for all groups together](what-a-failover-costs.md). A new leader assumes that every group has permits, so
  nothing about them is replicated.

The price: after a change of token a group needs every topic that it has ever read. One range without a majority holds up its joins,
commits and heartbeats for all the others too, and its members may time out meanwhile. [That was mended later](offline-ranges.md).

## What review and stories found

- **A deletion could outrun the revocation.** Sent right behind the last member's leave, with the next generation guessed, it found the
  group clear, and took the list of its topics with it. A group made again for other topics then showed a new token while the old
  stream flowed. Now the group must be idle at the moment when it is clear.
- **A split could go unnoticed.** A coordinator hears of one from claims for a range that it does not know. With a permit there was one
  such claim, and if the look-up that it caused failed, or one with an older answer was under way, an idle member stayed idle until the
  group lagged or the segment rolled. Now such a claim is allowed but earns no permit.
- **A handover went unnoticed for up to 2 s**, until a member's next commit or heartbeat, and `MassGroupFailoverTest` missed its 5 s after a
  broker's return. Now a coordinator that steps down nudges its members.

## Removing each rule

The old probes closed a stream at its first delivery, so they could see none of this. A `StaleTokenStream` stays for up to 15 s, and all that it
is given is judged. In seeds 1 to 300, 4,333 such streams had been served and were still open when their token went stale
(`permit_overtaken`), and in one short `chaos` run 173. None was given a late record.

The seeds below are the same 300, run before the nudge was added. All that failed broke `WAITING_FETCH_IS_FENCED`.

| Removed | Stories in `PermitTest` that fail | Seeds that fail |
|---|---|---|
| Revoking for a new generation | `aNewGenerationEnds…`, all four ways, and most others | 218 |
| Revoking for a new term | `aNewTermEnds…`, all four ways, and `aGuessedTerm…` | 82 |
| A heartbeat, description or commit waits for it | `aNewGenerationEnds…` and `aNewTermEnds…`, those three ways | 9 |
| A join waits for it | `aJoinEnds…`, and two others | 1 |
| No fetch is confirmed meanwhile | `aGuessedGeneration…`, `aGuessedTerm…` | 0 |
| A silent writer is sealed out | `aWriterThatCannotBeTold…` | 0 |
| A revocation cancels a grant in flight | `aRevocationOvertakes…` | 0 |
| A permit dies with its writer | `aWriterThatHasStopped…` | 0 |
| A group is deleted only if idle when clear | `norDoesOneWhoseDeletion…` | not run: no seed deletes a group |
| No permit for an unknown range | `aSplitIsNoticed…` | not run: no promise covers it |
| Permits themselves | `aDeliveryAtTheTailAsksNobody` | not run |

So four rules rest on their stories alone. No probe guesses a token. A stopped writer holds only records from before the seal, which no
history could object to. The other two need a coincidence that 300 seeds did not bring about.

At first the stories passed with the third rule removed, because the revocation won the race against the next record anyway. They now
hold it up on its way to the writer.

[The second tuning](second-tuning.md) times permits against asking.

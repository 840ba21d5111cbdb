# Subscriptions: a handler for each record

**Problem.** Every application wrote its own poll and commit loop, and the easy mistakes bill twice or lose records: committing before the work is done,
blocking the client's thread, missing a rebalance's deadline.

**Commits.** A cursor covers all that a member has been handed, so `HandledCommits` commits the latest delivery with no unhandled record at or before it.
Acknowledging single records, as Pub/Sub does, would need state for each record at the coordinator. The price of a cursor is that one stuck record holds back its member's commits.

**How far to fetch ahead.** A rebalance allows 10 s to finish what was fetched. No fixed number fits: 1,000 records are 25 s of work for two 50 ms handlers, and 16 would starve a quick one.
`PrefetchWindow` grows while records queue for under 0.5 s, and shrinks when they queue for over 1 s. `SubscriptionTest` has that slow case, and nothing is handled twice in it.
[Bunched keys](bunched-keys.md) supersedes these two paragraphs where deliveries stay open for seconds.

**No dead-letter topic by default.** A few quick attempts would move every record aside during a database outage, and commit it unbilled.

**Handlers are never interrupted.** A handler that ignored the interrupt would run beside its retry, and break its key's order. A stuck member stops polling instead, and the max poll interval takes its keys.

**A receipt's id is optional.** A writer inherits only each producer's last sequence number, so it knows that a resend is a duplicate but not where the original lies.
Keeping positions for every batch in flight would multiply the producer table. An id made of producer and sequence would repeat once a name has expired.

**Checked by** `simulate`. Half of the runs have a `SubscribedMember`, whose polls and commits go through the history checker, and which fails the run if a commit covers an unhandled record.

# The first 82 bugs' reproductions, checked again

Bugs 1 to 82 of [the index](../bugs.md) came with 24 scripts, 66 patches that each add a test, and two seeds. A tester who wrote none of the fixes checked them at 6652f934, on four busy cores.
None of those that were run showed its bug. One script could not be run, and the [exceptions](#exceptions) are below.

## The scripts

They ran on the real programs, unchanged but for that of bug 10. They are not kept in the project.

| Bug | Script | Result |
|---|---|---|
| 2 | `btrfs-full-disk`, `btrfs-lost-records` | Pass: every broker started in 6 rounds, and all 4,000 records were read in each of 12 |
| 3 | `franz-go-loses-records` | **Not run:** franz-go could not be had |
| 10 | `orphans-republished-wrongly` | Passes **with changed steps** |
| 17, 18 | `kafka-duplicates-in-healthy-topic`, `kafka-duplicates-of-partial-batch` | Pass twice: no acknowledged record was stored twice, but **many failed** |
| 19, 58 | `python-flush-hides-failure`, `python-callback-deadlocks-producer` | Pass |
| 20, 21 | `dropped-orphan-returns`, `false-orphan-after-disk-loss` | Pass: no tail was listed |
| 22, 23, 24 | `recreated-topic-called-missing`, `recreated-topic-wedges-consumer`, `retry-into-recreated-topic` | Pass |
| 34, 35 | `produce-with-closed-input`, `kafka-header-name-altered` | Pass: nothing was stored |
| 36 | `producer-tables-fill-the-heap` | Passes: 1,024 ranges after 11 s |
| 54 | `kafka-epochs-use-up-names` | Passes |
| 56 | `reader-stays-on-cut-off-broker` | Passes: the record came within 1.1 s |
| 57 | `slow-link-reads-nothing`, `slow-link-stores-nothing` | Pass: a first page in 17 s, and the backlog stored in 25 s |
| 78 | `gateway-failover-waits`, `kafka-frozen-listener-waits` | Pass: Python and Node waited up to 1.6 s, and Kafka's producer 3.9 s. **The bug is still open** |
| 79 | `stale-host-name` | Passes: a record was stored after 0.2 s |
| 81 | `failed-stat-quarantines` | Passes: the start fails, and nothing is set aside |

## The patches

Each was compared with the test that it became. Apart from the exceptions, that test is there, is neither disabled nor expected to fail, and asserts at least what the patch did; those were read, and not run.

## Exceptions

**Scripts**

- **10.** Unchanged, it cannot make its tail, since a copied directory now waits for its peers. So it also deletes the `stamp` and cache files, as `OrphanCommandsIT` does.
  The old plain `export` then fails, as intended. With the manual's `export --json` and `republish`, the records come back unchanged.
- **17 and 18.** The scripts look only for duplicates. In 17's, up to 338 of 546 records of a topic that stayed available failed, and up to 81 of 553 in a second run; [its file](../bugs/17-answers-to-stored-batches-dropped.md) admits such timeouts.
  In 18's second run, five topics of six each had about 380 records fail as unknown when the outage ended, which fits the cost of [102](../bugs/102-batch-in-flight-stored-again.md).
- **78.** The Kafka script allows 5.5 s, with a request timeout of 3 s. The miss of the 2 s target is a known issue, and `FrozenListenerIT` is marked as expected to fail.

**Tests that assert less than their patches**

The eight patches of bugs 65 to 68 and 70 to 73 attacked real brokers, and asserted that they lived or served others. At this commit their replacements check each fix's mechanism, and not that outcome.
So the eight originals were run, and all their 21 cases passed. They are now in the project, and [run on request](../../docs/fuzzing.md#attacks).

**Tests whose steps changed**

All but the last were also run in their first form.

| Bug | The change | The first form |
|---|---|---|
| [30](../bugs/30-expiry-after-a-later-split.md) | **The assertion is weaker:** the other half's member gets its record only once its colleague has skipped and committed | Fails with an empty poll. No false `CURSOR_EXPIRED` comes |
| 5 | The later broker may stop, which is the fix | Fails at that stop |
| 43 | The operator runs the vnode's recovery, which is the fix | Fails without it |
| 12, 13, 53 | Days pass by `Clock.skip`, since a jump of the clocks [ages nothing](../bugs/149-two-clocks-ahead.md) | 12 passes. 53 fails on night 11. 13 fails, and passes if it looks for its tail 5 s later |
| 52 | Another workload, with more seeds | Passes |
| 44 | Two patches had one class name. That of a reader was kept, and other cases cover groups | The other passes |
| 20, 63, 64 | Seeds 5007, 16919, 775660 and 894450 gave way to scripted tests | They pass, which shows little: any change gives a seed another run |
| 69 | The control, with small cursors, was dropped. The attack asserts more | Not run |

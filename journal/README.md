# The design journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry describes the commits that it names;
[the architecture](../docs/architecture.md) describes Keel as it is now. Older entries use [some earlier words](names-and-tags.md#earlier-words).

## The project

- [Milestones](milestones.md): the first commit to do each thing.
- [Bugs](bugs.md): each bug, how it was found, and its test.
- [Admitted limits](limits.md): what became of each limit, narrowed promise and suspicion.
- [Raw results](results/README.md): the output behind quoted figures, where it was kept.
- [Runs of the independent checks](results/outside-checks.md): each run's commit, seed, faults and breaches.
- [Checks of the guarantees, up to 9e5c7478](results/checks-up-to-9e5c7478.md): what the simulator, chaos and the independent checks found.
- [Plain use, tried again with other inputs](results/other-inputs.md): records, files, old programs and subscriptions, through every interface.
- [The first reproductions, checked again](results/original-reproductions.md): what the scripts and tests of bugs 1 to 82 show after the fixes.
- [The tests that changed with the restart rule](results/changed-tests.md): which are as strict as before, and which are not.
- [Names and tags](names-and-tags.md): classes have the field's names, and explicit tags keep names out of the formats.
- [Feature level](feature-level.md): one level for the cluster, which an operator raises; an unknown request fails alone.

## Protocol and runtime

- [Records as the schema](records-as-schema.md): the codec is derived from Java records, in the Protocol Buffers wire format.
- [A record is kept as it was sent](record-attributes.md): nulls, header lists and event times, in bytes that no stored record could have.
- [Compiled codec](compiled-codec.md): each record's codec is generated as bytecode.
- [Loops](loops-are-netty-loops.md): a loop is a Netty event loop, and batches by turn.
- [Files and interrupts](files-survive-interrupts.md): files are channels that an interrupt cannot close.
- [Overload](overload.md): fair queues above the sockets, explicit refusals, and a client window that halves.

## Raft and metadata

- [Keel's own Raft core](own-raft-core.md): a pure core, in which a restored replica counts only once it is admitted.
- [Raft library](raft-library.md): MicroRaft, with patches. Superseded.
- [Hosting MicroRaft](hosting-microraft.md): all Raft groups share one loop and one journal, and messages wait for the fsync. Partly superseded.
- [Sealed segments in pages](sealed-segment-pages.md): packed, immutable pages on the heap, which snapshots share.
- [Moving replicas](moving-replicas.md): the root plans, and each Raft group reconfigures one replica at a time.
- [Joint configurations](joint-configurations.md): why a change of voters is safe, and outlives the loss of a zone.
- [A model of the restart rule](restart-rule-model.md): the clauses that moves, splits, snapshots, reads and empty disks need, each with a mutant.
- [The restart rule for segments](restart-rule-for-segments.md): placements name tenures, a seal waits for a quorum, and one watermark covers a disk's sealed copies.
- [Testing the Raft core](testing-the-raft-core.md): a script for each former patch, and the planted faults that the fuzzer finds and misses.
- [Splitting vnodes](splitting-vnodes.md): the map comes first, and the child's first snapshot stays in the parent's state until the child has a leader.
- [Gossip and initialization](gossip-and-initialization.md): SWIM, and how racing `init` requests make only one cluster.

## Topics and segments

- [Positions](positions-without-lineage.md): a key's positions rise for life, so cursors store no lineage of ranges.
- [Sealing](one-way-to-end-a-segment.md): roll, split, merge, failover and deletion are one procedure.
- [Splitting and merging](when-ranges-split.md): a pure policy over reported load and lag.
- [Producer table](producers-beyond-the-table.md): a full table refuses new names, and tells an evicted producer that its outcome is unknown.
- [Replacing a follower](replacing-a-follower.md): a lost follower is replaced in place, without a roll.
- [Re-replication](rebuilding-copies.md): a sealed segment gains replicas until three copies are complete.
- [Offline ranges](offline-ranges.md): a lost majority is confined to its range, which an operator can revive.
- [Retention and clocks](clocks-and-the-floor.md): a majority of clocks decides deletion, and the floor is exact for each slice of keys.

## Consumer groups and delivery

- [Fencing fetches](fencing-fetches.md): the coordinator confirms a batch after a ReadIndex round.
- [Permits](permits.md): at a live writer one confirmation lasts until it is revoked.
- [What a commit covers](what-a-commit-covers.md): an ok commit covers all that was handed out under its cursor, or it is refused.
- [Cheap commits](cheap-commits.md): commits linger to share a Raft entry, and skip the ReadIndex round.
- [Batched rebalances](batched-rebalances.md): one generation takes many joins, leaves and releases.
- [Session timeouts](session-timeouts.md): missed heartbeats are replicated, so a timeout continues across a failover.
- [Read window](read-window.md): a stream's window grows to 4 MiB, so readers keep up with a firehose.

## Storage

- [One journal](one-journal.md): one WAL and one fsync for all segments and Raft groups.
- [Sorted files](sorted-files.md): records move into files sorted by segment, which are compacted in tiers.
- [Storage after a year](storage-after-a-year.md): files merge by age, finished copies go to catalog files, and a copy remembers its gaps.
- [Sorted runs](sorted-runs.md): a file grows by a run at each sort, and only the runs' indexes are merged.
- [History beside live readers](history-beside-live-readers.md): reads from disk are throttled while there are live deliveries.
- [Compression](compression.md): producers compress large batches, and sorted files compress their blocks.
- [Bytes written](bytes-written.md): what a broker writes, by cause, and why that was not halved.
- [Write buffer](batches-as-bytes.md): batches are kept encoded and off the heap.
- [Direct I/O](direct-io.md): the journal and sorted files bypass the page cache.
- [Writing once](writing-once.md): a journal file of large batches is retained, not copied.
- [Small batches of a firehose](small-batches-of-a-firehose.md): so is a journal file of a few busy segments; producers do not linger.
- [Repairing damaged copies](repairing-damaged-copies.md): a new version of the copy is written before the damaged one is deleted.
- [Full disks](full-disks.md): headroom, a reserve file, and writes that wait.
- [Flush watermark](flush-watermark.md): a separate file shows that the journal has lost its tail.
- [Cutting the broker into modules](cutting-the-broker.md): the layout that a rehearsal found, which is not carried out yet.
- [The continuity proof](continuity-proof.md): a start keeps its standing only by a proof in memory, and an operator can give an absent disk up.
- [Rollback detection](rollback-detection.md): peers hold a disk's flush watermark, and are asked at its start.
- [Orphaned tails](orphaned-tails.md): records beyond a sealed end are kept and reported.
- [Cluster ids](cluster-ids.md): a declared restore, or a recovery without half of the disks, makes a new cluster.
- [Surplus copies](surplus-copies.md): a broker discards a copy only after every vnode has said that it is not needed.

## Failure detection and failover

- [One failure detector](failure-detector.md): the collapse at 400 brokers, and watchers in place of broadcasts.
- [A congested network](congestion.md): a second collapse, and timeouts and batches that follow the round trip.
- [Routes and suspicion](routes-and-suspicion.md): one route for each vnode, and suspicion by connection.
- [How a waiting reader learns of a silent broker](waiting-readers.md): watchers against keep-alives and pings, at 12 and 400 brokers.
- [Zones, load and drains](zones-load-and-drains.md): fixed copysets, writers that shed load, and removal of a running broker.
- [Relaying](relaying-around-a-broken-link.md): a call goes through a replica when the leader cannot be reached directly.
- [Minority detection](counting-the-reachable.md): a broker pings the whole roster only when in doubt.
- [Degraded brokers](degraded-brokers.md): work moves off a broker that is slow, full or stopping.
- [After a pause](waiting-after-a-pause.md): clients are told of a silent broker, so that timeouts do not add up.
- [The cost of a failover](what-a-failover-costs.md): members take the term from their route, and revocations are batched.
- [Failing over in bulk](failing-over-in-bulk.md): a dead writer's segments are sealed together.
- [The stampede](stampede.md): the requests that 15,000 groups spend on finding a new coordinator, in the simulator.

## Client, HTTP and command line

- [Typed and saved input](typed-and-saved-input.md): what has one meaning is read, and the rest is refused with its cause and origin.
- [TLS](tls.md): mutual TLS between brokers, handshakes on loops of their own, and their cost.
- [Access tokens](access-tokens.md): a list that only grows, spread in gossip's replies, and signed segment locations.
- [Hostile clients](hostile-clients.md): the address with the most connections gives one up, and what fuzzing and floods found.
- [Deliveries without futures](following-without-futures.md): `follow` runs a handler on the client's loop.
- [Subscriptions](subscriptions.md): a handler for each record, with commits that follow what is done.
- [Bunched keys](bunched-keys.md): looking ahead for idle handlers, and committing each key by itself.
- [The Kafka listener](kafka-listener.md): one partition, led by node 0, so that resends stay in order.
- [Leader epochs for Kafka's producers](kafka-leader-epochs.md): order without idempotence, and what it loses beside Kafka.
- [Stateless HTTP](http-keeps-no-state.md): any broker serves any request.
- [The gRPC API](grpc-api.md): callers keep the state, deliveries are pulled, and a stream reads ahead.
- [The listeners against their specifications](listeners-and-their-specifications.md): which statuses changed, and which differences stay.
- [Gateways check their own callers](gateways-check-their-own-callers.md): their shared client has every right, and each route declares the one that it needs.
- [Class data sharing](classes-archived-at-build.md): classes are archived at build time, for a quick start.
- [Port checks](ports-are-checked-first.md): ports are checked before a data directory is claimed.
- [The console](console.md): static files on the HTTP API, with history from the time index and searches that each vnode answers.
- [Logs and metrics](logs-and-metrics.md): state is read when scraped, lag is sampled, and an operator's trial.
- [True lag](true-lag.md): counting by scans, groups' states, and which groups the metrics name.

## Performance

- [The baseline](the-baseline.md): Keel before tuning, beside Kafka.
- [Tuning Kafka](tuning-kafka.md): the settings that Kafka is compared with, and their trials.
- [First tuning](first-tuning.md): lingering loops, I/O threads and the heap's size.
- [Second tuning](second-tuning.md): fewer objects touched, and fewer threads woken.
- [Third tuning](third-tuning.md): paced compaction, and the targets that are still missed.
- [The cost of the safety fixes](cost-of-the-safety-fixes.md): stalls held, events for each core fell, and where the CPU went.
- [Benchmarks up to 9e5c7478](benchmarks-up-to-9e5c7478.md): beside Kafka, with TLS, for each client, and what the numbered fixes cost.
- [Runs on 12 to 1,000 brokers](runs-at-scale.md): 400 real brokers on 100 machines, and the loss of a quarter of them.
- [Batching by connection](batching-on-each-connection.md): where a loop's linger pays.
- [Idle cost](idle-cost.md): what idle topics and groups cost, and the relaying of heartbeats.
- [Memory](a-brokers-memory.md): where a broker's memory goes, and how it is kept flat.
- [Split storm](what-a-split-storm-costs.md): its latency was mostly the load generator's garbage collector.
- [Three scenarios at full counts](the-three-stories.md): a paused leader, a coordinator stampede and a split storm.

## Testing and measuring

- [Simulator](simulator.md): disk calls block, and a crash can fall between any two.
- [Restores in the simulation](restores-in-simulation.md): any disk, at any moment, and what the seeds then found.
- [Marks](marks.md): a test of a race proves that it reached its branch.
- [Test time](test-time.md): process tests run five at a time, the longest first; what JDK 21 and 2 cores showed.
- [Aiming faults](aiming-faults.md): faults are triggered by messages on the wire, with no hooks in the broker.
- [Mutation testing](mutation-testing.md): each safety rule was removed in turn, to see a test fail.
- [Fair chaos](chaos-within-the-promise.md): faults on real processes stay within what is promised.
- [Faults during repairs](faults-during-repairs.md): faults aimed at re-replication.
- [Separate machines](on-separate-machines.md): real power cuts, lost machines and partitions.
- [An independent check](independent-check.md): a separate client and checker, on real processes under faults.
- [Partitions](partitions-are-cut-at-a-router.md): a router between network namespaces drops the packets.
- [Checking by generation](checking-by-generation.md): the checker orders a key's holders by generation, not by time.
- [Checking expired records](checking-expired-records.md): deleted records are checked without positions.
- [Deadlines](deadlines-follow-the-fault-log.md): progress is demanded only where the fault log shows that it is promised.
- [One set of rules](one-set-of-rules.md): the benchmark and the checker share the rules for one key.
- [Generators only record](generators-only-record.md): load generators write rows, and check nothing.
- [Judging a run](judging-a-run.md): a benchmark is checked afterwards, in buckets by key.

# Bugs found

Bugs 1 to 82 were listed at 204c6c0b, worst first within each kind. Later numbers were found while those were being fixed, and a few have no file: they were not used, or became part of another.
Each file says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.

| # | What was wrong | |
|---|---|---|
| [1](bugs/01-watermark-not-durable.md) | A power cut and damage on one disk lost an acknowledged record, or moved a committed cursor back | fixed |
| [2](bugs/02-journal-group-written-twice.md) | A full disk at the watermark's write put a journal group on disk twice | fixed |
| [3](bugs/03-kafka-gap-loses-records.md) | The Kafka listener acknowledged a resent batch and dropped it | fixed |
| [4](bugs/04-restore-skips-new-records.md) | After a restore of all brokers, a running group skipped new records and committed past them | fixed |
| [5](bugs/05-later-broker-after-a-restore.md) | After a restore, one broker that had joined since the backup made all the others set their disks aside | fixed |
| [6](bugs/06-snapshot-started-elsewhere.md) | Snapshots that ran elsewhere for seconds made every real broker set its intact disk aside | fixed |
| [7](bugs/07-reused-address.md) | A cluster captured strangers at a reused address, and moved its data onto them | fixed |
| [8](bugs/08-waiting-namesake.md) | A second broker with the same id waited unseen, and displaced the real one at its restart | fixed |
| [9](bugs/09-padded-batch.md) | A padded zstd batch made acknowledged records unreadable, or jammed its range | fixed |
| [10](bugs/10-orphans-republished-wrongly.md) | The documented recovery of orphaned records corrupted them | fixed |
| [11](bugs/11-repair-destroys-tail.md) | The repair of a damaged copy destroyed its intact orphaned tail | fixed |
| [12](bugs/12-late-tail-unreported.md) | The tail of a broker that returned after two days went unreported | fixed |
| [13](bugs/13-expiry-deletes-young-tail.md) | The expiry of an older segment deleted a young orphaned tail | fixed |
| [14](bugs/14-cut-off-subscriber.md) | A subscriber that was cut off handled its old keys for minutes, beside their new holder | fixed |
| [15](bugs/15-rebalance-livelock.md) | Two members that needed 15 s for a batch expelled each other for ever | fixed |
| [16](bugs/16-busy-key-rebalance.md) | A burst of one key got a healthy subscriber expelled, and the key was handled in two places | fixed |
| [17](bugs/17-answers-to-stored-batches-dropped.md) | One topic's outage made librdkafka store its healthy topics' records up to four times | fixed |
| [18](bugs/18-partial-batches-stored-again.md) | One range's outage made librdkafka store the rest of each batch again | fixed |
| [19](bugs/19-python-flush-hides-failure.md) | Python's `flush` returned normally for a record that had failed | fixed |
| [20](bugs/20-dismissed-tail-returns.md) | A tail that was cleared or discarded was listed again | fixed |
| [21](bugs/21-false-tail-after-disk-loss.md) | One lost disk left false orphaned tails that needed an operator | fixed |
| [22](bugs/22-remade-topic-called-missing.md) | A member whose topic was made again was told `NO_SUCH_TOPIC` for ever | fixed |
| [23](bugs/23-commit-of-a-remade-topic.md) | A commit that named a former topic got `INVALID_CURSOR`, and its member skipped records or was stuck | fixed |
| [24](bugs/24-retry-into-remade-topic.md) | A retry through a gateway stored a record again in a topic that was made again | fixed |
| [25](bugs/25-late-join.md) | A late copy of a join brought back a deleted group, and its successor skipped records | fixed |
| [26](bugs/26-resend-to-a-remade-group.md) | The resend of a commit that took effect was refused once its group had been made again | fixed |
| [27](bugs/27-start-from-a-future-time.md) | A start from a future time gave earlier records | fixed |
| [28](bugs/28-reader-from-a-members-cursor.md) | A reader that started from a member's cursor silently left out the other keys | fixed |
| [29](bugs/29-expiry-while-replicas-are-away.md) | A cursor that had missed nothing was called expired, after a segment's replicas were away for a minute | fixed |
| [30](bugs/30-expiry-after-a-later-split.md) | A member that had missed nothing was told `CURSOR_EXPIRED`, after a later split | fixed |
| [31](bugs/31-name-under-a-wrong-clock.md) | One wrong clock made a range forget a producer's name, so a resend was stored twice | fixed |
| [32](bugs/32-permit-after-a-revival.md) | After a revival, a stale token got a new record by permit | fixed |
| [33](bugs/33-false-zero-lag.md) | A group with records to read had a lag of 0 | fixed |
| [34](bugs/34-produce-with-closed-input.md) | `keel produce` with its input closed published 146 MB of garbage | fixed |
| [35](bugs/35-header-name-altered.md) | A Kafka header's name that was not UTF-8 was changed | fixed |
| [36](bugs/36-producer-tables-multiply.md) | Splitting a topic with 40,000 producers exhausted the brokers' heaps | fixed |
| [37](bugs/37-zone-loss-during-move.md) | Losing a zone while a replica moved left its vnode without a leader for good | fixed |
| [38](bugs/38-drain-while-zone-is-down.md) | A drain while a zone was down made the root give up its majority | fixed |
| [39](bugs/39-restart-after-zone-loss.md) | After a zone with half of the brokers was lost, one restart stopped the cluster | fixed |
| [40](bugs/40-unmounted-volumes.md) | Two brokers that started once on unmounted volumes left a vnode dead, though every disk returned | fixed |
| [41](bugs/41-elections-without-commits.md) | Elections that committed nothing filled the Raft log, and the broker then crashed at every start | fixed |
| [42](bugs/42-dropped-promotion.md) | A dropped promotion and one lost disk left a vnode without a leader for good | fixed |
| [43](bugs/43-lost-vnode.md) | Two lost disks destroyed a vnode, so records with three intact copies could never be read | fixed |
| [44](bugs/44-lost-sealed-segment.md) | A sealed segment with no whole copy blocked its keys for good | fixed |
| [45](bugs/45-offline-range-stops-groups.md) | An offline range stopped whole groups, and its topic could not be deleted | fixed |
| [46](bugs/46-long-scan-fetch.md) | A member behind a gateway never got past a long history of other keys | fixed |
| [47](bugs/47-long-snapshot.md) | A busy vnode with a long history could never send a replica its snapshot | fixed |
| [48](bugs/48-catch-up-over-slow-link.md) | Over a slow link, a Raft follower was flooded with copies and never caught up | fixed |
| [49](bugs/49-repair-beside-a-dead-vnode.md) | While one vnode had no majority, the others stopped rebuilding lost disks | fixed |
| [50](bugs/50-repair-behind-lost-segments.md) | Segments with no copy left kept those with one from being rebuilt | fixed |
| [51](bugs/51-deletion-behind-a-backlog.md) | A full broker with a long backlog was never told to delete anything | fixed |
| [52](bugs/52-full-disk-behind-the-sorter.md) | A disk that was filled while its sorter was behind could never be emptied | fixed |
| [53](bugs/53-names-of-a-quiet-range.md) | A nightly job with 5,000 new names was refused from its eleventh night | fixed |
| [54](bugs/54-epochs-use-up-names.md) | One Kafka producer's epochs used up a range's names | fixed |
| [55](bugs/55-restore-wedges-clients.md) | After a restore of all brokers, a running client never found a leader | fixed |
| [56](bugs/56-reader-on-cut-off-broker.md) | A Python or Node reader stayed on a broker that was cut off, and got empty batches | fixed |
| [57](bugs/57-slow-link.md) | At 1 Mbit/s, Python and Node could not send a backlog, and Node could not read one | fixed |
| [58](bugs/58-python-callback-deadlock.md) | Python's producer deadlocked if a future's callback sent | fixed |
| [59](bugs/59-throttle-debt.md) | The history throttle ran up a debt that time did not repay | fixed |
| [60](bugs/60-stopped-replica-leak.md) | Every replica that moved away stayed on its broker's heap | fixed |
| [61](bugs/61-stray-zone.md) | A broker with a missing or mistyped zone could not be removed | fixed |
| [62](bugs/62-failed-read-remembered.md) | One passing read error hid a run of a sorted file until a restart | fixed |
| [63](bugs/63-removal-never-ends.md) | The removal of a broker that was called `drained` never ended | fixed |
| [64](bugs/64-simulator-lost-two-disks.md) | The simulator lost two disks at once, and expected no range to go offline | fixed |
| [65](bugs/65-colliding-keys.md) | One frame from a stranger stopped a broker's data loop for minutes, while the broker said that it was ready | fixed |
| [66](bugs/66-health-watches.md) | A stranger's gRPC health watches exhausted the heap | fixed |
| [67](bugs/67-frame-backlog.md) | A stranger's pings on a few thousand connections exhausted the heap | fixed |
| [68](bugs/68-tiny-elements.md) | Tiny HTTP headers or Kafka requests exhausted the heap | fixed |
| [69](bugs/69-fine-cursors.md) | Joins from finely cut cursors exhausted the brokers' heaps, and again at a restart | fixed |
| [70](bugs/70-colliding-producers.md) | Producer ids with one hash code stopped the control loops | fixed |
| [71](bugs/71-padded-subscribe.md) | 254 streams exhausted the heap, since each kept the frame that opened it | fixed |
| [72](bugs/72-long-producer-names.md) | 509 gRPC streams with long producer names exhausted the heap | fixed |
| [73](bugs/73-fan-out.md) | A token that could only describe a wide topic locked other tenants out | fixed |
| [74](bugs/74-foreign-revival.md) | `Revive` told of another topic's segments | fixed |
| [75](bugs/75-paused-large-minority.md) | Above 13 brokers, a paused broker of a minority took records long after the cut | fixed |
| [76](bugs/76-congested-minority.md) | A minority on a congested network took records after 5 s | fixed |
| [77](bugs/77-growth-during-tie.md) | A tie that became a minority took records for ever | fixed |
| [78](bugs/78-gateway-failover.md) | At one broker's pause or cut, the clients of its gateways waited 3 to 26 s, against 2 | fixed, but for a limit of Kafka's clients |
| [79](bugs/79-stale-host-name.md) | A broker at a new IP address was out of its peers' reach for 20 s | fixed |
| [80](bugs/80-torn-group-taken-for-damage.md) | A torn journal group passed for damage, so a power cut quarantined a sound disk | fixed |
| [81](bugs/81-failed-stat-taken-for-absence.md) | One failed `stat` at a start quarantined a sound disk | fixed |
| [82](bugs/82-removed-broker-rejoins.md) | A broker that was removed while it was away rejoined by itself | fixed |
| [83](bugs/83-first-seconds-of-a-minority.md) | For its first seconds, a minority that has two replicas takes produces and commits | fixed |
| [84](bugs/84-skipped-numbers-acknowledged.md) | A named producer's record was acknowledged and dropped if later numbers had been sent first | fixed |
| [85](bugs/85-anothers-producer-name.md) | A token could use another's producer name or id, so that its records were acknowledged and dropped | fixed |
| [86](bugs/86-deletion-revives.md) | A deletion that did not finish left its topic revived | fixed |
| [87](bugs/87-dialled-peer.md) | A broker that dialled did not check that its peer was a broker | fixed |
| [88](bugs/88-readable-data-directory.md) | Every user of the host could read a broker's records | fixed |
| [89](bugs/89-one-more-stream.md) | A full broker let each connection open one more stream of 16,384 steps | fixed |
| [90](bugs/90-many-headers.md) | A record's headers took twenty times what any budget counted | fixed |
| [91](bugs/91-revoked-in-a-minority.md) | A broker in a minority delivered records to a revoked token | fixed |
| [93](bugs/93-missed-boot.md) | A holder that had missed a witness's boot listed a false orphaned tail | fixed |
| [94](bugs/94-outdated-failure-of-a-poll.md) | A poll called a topic missing after it had been made again | fixed |
| [95](bugs/95-commit-refused-during-a-leave.md) | A commit was refused while an earlier copy of it could still take effect | fixed |
| [96](bugs/96-resend-of-a-bare-release.md) | The resend of a release with no cursor was refused, though it had taken effect | fixed |
| [97](bugs/97-two-inits-with-the-same-seeds.md) | Two sets of brokers with the same seeds could each be initialized | fixed |
| [98](bugs/98-late-rollback-reuses-positions.md) | After a rollback that was caught late, readers skipped later records and ids were used twice | fixed |
| [99](bugs/99-small-deletion-frees-nothing.md) | Deleting a small topic freed nothing on a full disk | fixed |
| [100](bugs/100-reserve-of-zeros.md) | The reserve held no space on a file system that compresses | fixed |
| [101](bugs/101-long-lists.md) | Floods of requests with 250,000 suspects or heartbeats locked other tenants out | fixed |
| [102](bugs/102-batch-in-flight-stored-again.md) | A Kafka batch whose outcome was unknown was stored again when the producer renumbered it | fixed |
| [103](bugs/103-overlong-utf8.md) | HTTP took overlong UTF-8, and stored other bytes than were sent | fixed |
| [104](bugs/104-commit-from-the-future.md) | A program that writes Keel's frames could commit a cursor from the future | fixed |
| [105](bugs/105-lag-of-keys-with-no-records.md) | A group that had committed every record could have a lag above zero | fixed |
| [106](bugs/106-snapshot-of-an-old-group.md) | A new replica of an old Raft group stalled its broker's control thread for seconds | fixed |
| [107](bugs/107-stalled-root-shrink.md) | A shrink of the root that could not be made was never called off, so the root was never repaired | fixed |
| [108](bugs/108-colliding-kafka-topics.md) | One Kafka request whose topic names had one hash code would stop the Kafka listener for over ten minutes | fixed |
| [109](bugs/109-rollback-without-a-witness.md) | A restored disk whose only witness is down lets a seal leave out acknowledged records | fixed |
| [110](bugs/110-restore-under-wrong-clocks.md) | After a restore under a majority of wrong clocks, a saved cursor skips new records | fixed |
| [111](bugs/111-too-large-renumbers.md) | Python and Node stored records twice if a request was too large after a smaller one had gone unanswered | fixed |
| [112](bugs/112-a-timeout-for-each-part.md) | In an outage, a Python or Node producer took a whole timeout for every few records | fixed |
| [113](bugs/113-empty-page-before-the-end.md) | A Java reader's poll came back empty before it had reached the end | fixed |
| [114](bugs/114-resent-records-in-a-tail.md) | A listed tail may end with records that their producer resent, and `republish` stores those twice | fixed |
| [115](bugs/115-damage-inside-a-tail.md) | Damage inside an orphaned tail hid the intact records behind it | fixed |
| [116](bugs/116-tail-of-the-last-second.md) | A tail is dropped unreported if its holder crashed within a second of the rolled-back writes | fixed |
| [117](bugs/117-sound-brokers-stop-at-a-cold-start.md) | At a cold start, a minority of old copies made every sound broker stop and ask to be emptied | fixed |
| [118](bugs/118-small-gains-first.md) | A full broker rewrote its oldest files for a few bytes each, before those that a large deletion had emptied | fixed |
| [119](bugs/119-larger-side-in-doubt.md) | On a slow network, the larger side of a nearly even split took itself for a minority for over ten seconds | fixed |
| [120](bugs/120-revoked-token-still-describes.md) | A broker that was cut off went on describing the cluster to a token that was revoked meanwhile | fixed |
| [121](bugs/121-one-tenant-uses-up-joins.md) | One token's flood of joins had other tenants' joins refused | fixed |
| [122](bugs/122-silence-raises-the-floor.md) | A named producer that was silent for two hours could no longer be repeated from its start | fixed |
| [123](bugs/123-late-claim.md) | A late copy of a producer's claim stopped its name in a topic that had been made again | fixed |
| [124](bugs/124-flood-of-listings.md) | A flood of requests for all topics stalled a broker's gateways | fixed |
| [125](bugs/125-node-0-flips.md) | After a cut, librdkafka went back and forth between healthy listeners, and waited up to 9 s | fixed |
| [126](bugs/126-join-flood.md) | A flood of joins with large cursors exhausted the brokers' heaps | fixed |
| [127](bugs/127-restore-and-a-running-name.md) | After a restore of all brokers, a named producer that kept running vouched for the records that were taken away | fixed |
| [128](bugs/128-bare-majority-loses-one-more.md) | With nearly half of the brokers down, the loss of one more left a minority serving after 5 s | fixed |
| [129](bugs/129-budget-below-use.md) | After a cluster had shrunk, a vnode's groups could be over their budget, and then no member could be replaced | fixed |
| [130](bugs/130-lost-root.md) | A root that had lost its majority for good could not be rebuilt | fixed |
| [131](bugs/131-kafka-producer-after-a-restore.md) | After a restore of all brokers, a Kafka producer that kept running was told to retry for ever | fixed |
| [132](bugs/132-many-headers-called-malformed.md) | A Kafka record with over 1,000 headers was called malformed | fixed |
| [133](bugs/133-kafka-producer-after-a-restore.md) | After a restore of all brokers, an idempotent Kafka producer was refused until its delivery timeout | fixed |
| [134](bugs/134-suspended-member.md) | Python's and Node's members handed out records after a suspension of their machine | fixed |
| [135](bugs/135-false-after-an-unknown-commit.md) | Python's and Node's commit said that records would come again, though an earlier commit may have covered them | fixed |
| [136](bugs/136-shared-producer-replaced.md) | After 50,000 topic names, a gRPC stream's unnamed records could overtake each other | fixed |
| [137](bugs/137-listeners-differ-in-partitions.md) | Kafka listeners with different `--kafka-partitions` let a key's records overtake each other | fixed |
| [138](bugs/138-seal-uses-up-the-reserve.md) | A seal's copy used up a full broker's reserve, so that no topic on it could be deleted | fixed |
| [139](bugs/139-healthy-range-behind-an-offline-one.md) | When two brokers died, a member's healthy range waited 10 s behind one that had gone offline | fixed |
| [140](bugs/140-init-forgotten-at-a-restart.md) | Seeds that had agreed to one init forgot that at a restart, and could form a second cluster | fixed |
| [141](bugs/141-newcomer-out-of-reach.md) | A move waited for ever if its newcomer was fit by gossip but out of the leader's reach | fixed |
| [142](bugs/142-client-outlives-the-root.md) | A client that outlived every replica of the root never found the root again | fixed |
| [143](bugs/143-no-cluster-yet.md) | A broker that was still joining told clients that there was no cluster, and to initialize one | fixed |
| [144](bugs/144-roster-shrinks-during-a-count.md) | A broker stayed in a minority for ever if the roster shrank while it was counting | fixed |
| [145](bugs/145-history-outside-every-budget.md) | A vnode's sealed segments could exhaust its replicas' heaps, and again at each start | fixed |
| [146](bugs/146-copy-from-before-the-map.md) | A disk that was restored to before its first cluster map was never set aside, and nothing was rebuilt | fixed |
| [147](bugs/147-python-member-on-a-slowed-link.md) | A Python member whose link turned slow was expelled at every large batch | fixed |
| [148](bugs/148-frozen-through-a-revival.md) | Replicas that were frozen through a revival acknowledged records that were lost | fixed |
| [149](bugs/149-two-clocks-ahead.md) | Two clocks of three that are ahead together delete young records | fixed |
| [150](bugs/150-expiry-with-no-copy-left.md) | Keys that had no record in a deleted segment were called expired, if all its copies were gone | fixed |
| [151](bugs/151-unheard-restore.md) | A named producer that meets no broker that it knew vouches for records that a restore took back | fixed |
| [152](bugs/152-revocation-at-a-cut.md) | A revocation was confirmed though the brokers that went on serving never heard it | fixed |
| [153](bugs/153-flood-of-views.md) | Any token stalled a broker by asking for the cluster's view over and over | fixed |
| [154](bugs/154-stranger-behind-the-same-address.md) | A stranger behind the same address kept a client with a token out | fixed |
| [155](bugs/155-allowances-add-up.md) | Small requests' allowances added up to more than the heap | fixed |
| [156](bugs/156-location-outlives-its-key.md) | A reader that slept through the replacement of the bootstrap token was refused | fixed |
| [157](bugs/157-reserve-drained-in-tiny-steps.md) | A write that kept failing for space drained the reserve in tiny steps, each with an fsync | fixed |
| [158](bugs/158-search-for-resent-records.md) | The search for resent records read without a bound, and outside its token's quota | fixed |
| [159](bugs/159-damaged-root-hides-a-file.md) | A damaged header or root of a sorted file hid all its intact records | fixed |
| [160](bugs/160-scrub-of-the-page-cache.md) | The scrub of the checkpoint, catalog and identity files read the page cache | fixed |
| [161](bugs/161-huge-journal-file.md) | A journal file that had outgrown the heap, or 2 GiB, would stop every start | fixed |
| [162](bugs/162-seek-over-damage.md) | A search by time stepped over damage if its copy was deleted meanwhile | fixed |
| [163](bugs/163-equal-record-refused-for-ever.md) | A Kafka producer that sent an equal record after a failure was refused for ever | fixed |
| [164](bugs/164-gate-behind-the-fair-queue.md) | With four to nine brokers, groups' requests escaped the fair queue | fixed |
| [165](bugs/165-roster-names-topics.md) | Any token could read the names of the topics in `--kafka-partitions` | fixed |
| [166](bugs/166-change-of-leader-reorders.md) | A change of leader reorders a Kafka producer without idempotence, though nothing is retried | fixed |
| [167](bugs/167-recovery-below-live-cursors.md) | A vnode's recovery could go on below live cursors, so a group skipped new records | fixed |
| [168](bugs/168-segment-cut-off-through-a-recovery.md) | Replicas that were cut off through a vnode's recovery acknowledged records that were lost | fixed |
| [169](bugs/169-tail-takes-lost-ids.md) | A recovery gave a failed writer's unacknowledged records the ids of others | fixed |
| [170](bugs/170-unseen-segment-not-listed.md) | A segment that a recovery never saw could not be read when its broker returned | fixed |
| [171](bugs/171-silent-loss-at-the-end.md) | Readers were not told of records that a recovery or a revival gave up at the very end of a range | fixed |
| [172](bugs/172-name-unknown-to-the-survivor.md) | After a vnode's recovery, the resend of a name that the survivor lacks is stored twice | fixed |
| [173](bugs/173-offline-range-and-another-gateway.md) | An offline range stopped every key of a member that had changed gateways | fixed |
| [174](bugs/174-too-many-signed-ends.md) | A member of over 32,000 ranges could not commit | fixed |
| [175](bugs/175-cleared-tail-after-a-recovery.md) | A vnode's recovery lists a tail that the audit had dismissed | fixed |
| [176](bugs/176-former-stand-ins.md) | Directories beneath two mount points took their brokers' ids, and kept acknowledged records from the cluster | fixed |
| [177](bugs/177-old-failure-cuts-the-wait.md) | A failure of long ago cut short retention's wait for an unreadable segment | fixed |
| [178](bugs/178-one-pass-for-a-view.md) | An administrative command gives up on a sound cluster whose first answer takes over 0.9 s | fixed |
| [179](bugs/179-lost-broker-after-a-root-recovery.md) | After the root's recovery, a running broker that was dropped as lost could not join again | fixed |
| [180](bugs/180-witness-of-a-rollback-crashes.md) | After a volume's late rollback, the sound broker that returns crashes at every start | fixed |
| [181](bugs/181-tail-behind-a-cursor.md) | A vnode's recovery brought back a failed writer's records behind a live cursor, silently | fixed |
| [182](bugs/182-descriptor-length.md) | A journal that decoded wrongly exhausted the heap, where it should have been named | fixed |
| [183](bugs/183-elections-after-full-disks.md) | After every disk had been full, reads could time out for minutes | fixed |
| [184](bugs/184-drift-while-quiet.md) | After a quiet spell a writer stamped records by clocks that had drifted | fixed |
| [185](bugs/185-other-records-under-used-numbers.md) | The Kafka listener acknowledged and dropped new records that came under used numbers | fixed |
| [186](bugs/186-remade-between-fetches.md) | A gRPC member's cursor was called invalid when one of its topics was made again | fixed |
| [187](bugs/187-uneven-leaderships.md) | With hundreds of brokers, leaderships could differ by two | fixed |
| [188](bugs/188-readers-exhaust-the-heap.md) | A few dozen slow readers of a wide topic exhausted a broker's heap | fixed |
| [189](bugs/189-documented-install.md) | A broker that was installed as the guide says did not start | fixed |
| [190](bugs/190-planning-outlasts-an-election.md) | In a large cluster, one round of the root's planning outlasts an election's timeout | fixed |
| [191](bugs/191-retry-storm-during-a-cut.md) | While a minority leads a vnode, its clients retry in a storm | fixed |
| [193](bugs/193-unacknowledged-at-an-old-leader.md) | Batches that Kafka's Java producer had in flight at an old leader were stored again under new numbers | fixed |
| [194](bugs/194-missed-broker-after-replacements.md) | A broker that was missed in a restore took the restored cluster down, if disks had been replaced since the backup | fixed |
| [195](bugs/195-tokens-from-before-a-restore.md) | A broker that was missed in a restore spread tokens and revocations that had been taken back | fixed |
| [196](bugs/196-size-retention-deletes-the-newest.md) | Retention by size deleted some of the newest records of a topic with several ranges | fixed |
| [197](bugs/197-recovery-overlooks-quiet-topics.md) | A vnode's recovery lost whole topics that had intact copies | fixed |
| [198](bugs/198-lone-copy-taken-for-a-tail.md) | A vnode's recovery took a whole sealed segment for an orphaned tail | fixed |
| [199](bugs/199-recovery-of-a-long-history.md) | The recovery of a topic with a long history stalled the control loop | fixed |
| [200](bugs/200-forged-cursor-in-an-offline-range.md) | A forged cursor could cover an offline range's unacknowledged records | fixed |
| [201](bugs/201-stand-in-at-a-new-address.md) | A restarted survivor never found empty stand-ins at new addresses | fixed |
| [202](bugs/202-stalls-at-cut-links.md) | A few cut links stalled produces, joins and deliveries for as long as they lasted | fixed |
| [203](bugs/203-unprintable-exception.md) | A handler's exception whose message threw stopped the whole Java client | fixed |
| [204](bugs/204-status-ignores-vnodes-in-one-zone.md) | The status showed no problem while vnodes had two replicas in one of three zones | fixed |
| [205](bugs/205-one-read-deposes-leaders.md) | One read of a wide topic's history stalled the control loop, and deposed the broker's leaders | fixed |
| [206](bugs/206-rolling-topic-has-no-latest.md) | A wide topic whose segments kept rolling had no `latest`, no lag and no deletion | fixed |
| [207](bugs/207-one-refusal-costs-throughput.md) | After a refusal, disks that could not keep up stored up to a fifth less than they could | fixed |
| [208](bugs/208-writer-with-a-slow-network.md) | A writer with a slow network kept its segments, and their records timed out | fixed |
| [209](bugs/209-retention-size-frees-nothing-when-full.md) | On full disks, a shorter retention by size freed less than it could, and less than the documents said | fixed |
| [210](bugs/210-python-callback-exits.md) | A Python callback that called `sys.exit` made `flush` and `close` hang | fixed |
| [211](bugs/211-poll-interval-adds-the-wait.md) | In Python and Node, a hung member kept its keys for its last poll's whole wait too | fixed |
| [212](bugs/212-guessed-lag-called-exact.md) | A lag that was a guess was not marked as estimated | fixed |
| [213](bugs/213-every-disk-very-slow.md) | A vnode that needed a disk with fsyncs of half a second kept no leader | fixed |
| [214](bugs/214-session-ran-from-before-the-answer.md) | After a fetch that had waited, a member's session was up to half a second short | fixed |
| [215](bugs/215-paused-streams-starve.md) | A few slow groups on a gateway kept other groups from some of their keys | fixed |
| [216](bugs/216-more-unprintable-exceptions.md) | Two more kinds of unprintable exception stopped the Java client | fixed |
| [217](bugs/217-diverged-replicas.md) | After a late rollback was caught, a vnode's replicas stayed diverged, and new records were lost | fixed |
| [218](bugs/218-group-cannot-pass-a-gap.md) | No operator could get a group past a gap without taking a record from it | fixed |
| [219](bugs/219-time-start-after-a-recovery.md) | After a vnode's recovery, a start from a time gave older records, and a false `CURSOR_EXPIRED` | fixed |
| [220](bugs/220-one-cut-in-a-row.md) | With ten brokers or more, one cut link could stop a bare majority | fixed |
| [221](bugs/221-members-told-possible-gap.md) | Members that had certainly missed a record were told `POSSIBLE_GAP` | fixed |
| [222](bugs/222-acks-0-producer-locks-others-out.md) | After a broker's restart, a Kafka producer with `acks=0` locked out the topic's other producers | fixed |
| [223](bugs/223-new-producer-refused-on-a-healthy-cluster.md) | A new Kafka producer on a healthy cluster had its first record refused | fixed |
| [224](bugs/224-hung-cache-directory.md) | A cache volume that hung made a broker useless as one of two, while it reported itself healthy | fixed |
| [225](bugs/225-kafkajs-never-recovers.md) | After a long outage an idempotent KafkaJS producer never sent again | fixed |
| [226](bugs/226-two-slow-disks-keep-their-work.md) | Two slow disks of seven kept their work for good | fixed |
| [227](bugs/227-dropped-read-ahead-livelock.md) | A crowd of members that polled with no wait never got another record | fixed |
| [228](bugs/228-plain-throwables.md) | A handler that threw a plain `Throwable` hung its key | fixed |
| [229](bugs/229-retention-taken-back.md) | After a late rollback that took back retention, the witness refuses a topic's new segments | fixed |
| [230](bugs/230-map-taken-back.md) | The witness of a late rollback brings back a cluster map that the root has lost | fixed |
| [231](bugs/231-given-up-batch-stored-twice.md) | A batch that is taken for given up could be stored twice | fixed |
| [232](bugs/232-cut-soon-after-a-heal.md) | A broker that was cut off within seconds of a heal stalled produces for over 2 s | fixed |
| [234](bugs/234-revocation-beside-a-starting-peer.md) | A revoked token was accepted while the only peer that knew was still starting | fixed |
| [235](bugs/235-late-requests-restart-a-name.md) | Two late requests stopped an idle KafkaJS producer for good | fixed |
| [236](bugs/236-skip-undone-by-retention.md) | Retention of records that a group has read undoes its skip | fixed |
| [237](bugs/237-term-falls-after-a-crash-loop.md) | After a crash loop, a recovery could make a group's term fall | fixed |
| [238](bugs/238-parent-keeps-the-childs-topics.md) | After a split is taken back, the parent vnode's retention deletes the child's records | fixed |
| [239](bugs/239-reserve-used-up.md) | Full brokers could use up their own reserves, and then delete no topic | fixed |
| [240](bugs/240-discard-leaves-no-leader.md) | The witness of a late rollback gives up a child vnode's only state, and no leader is elected | fixed |
| [242](bugs/242-named-batch-length.md) | A named batch with a wrong length stopped the broker without an explanation | fixed |
| [243](bugs/243-kafkajs-after-a-restore.md) | After a restore of all brokers, an idempotent KafkaJS producer never sent again | fixed |
| [244](bugs/244-broker-with-another-token.md) | A broker with another bootstrap token, or none, joined and led vnodes | fixed |
| [245](bugs/245-resend-cut-differently.md) | A resend in other batches stopped an idempotent Sarama producer, or was stored twice | fixed |
| [246](bugs/246-second-recovery-below-cursors.md) | A vnode's second recovery could go on below live cursors | fixed |
| [247](bugs/247-snapshot-of-the-other-history.md) | The witness of a late rollback acknowledges a snapshot of the other history, and its group stops | fixed |
| [248](bugs/248-move-taken-back.md) | After a late rollback that took back a replica's move, a vnode stays under-replicated or has no leader | fixed |
| [249](bugs/249-mtu-black-hole.md) | One broker whose link dropped full-size packets stalled most topics for as long as that lasted | fixed |
| [250](bugs/250-cold-gateway.md) | A producer that failed over to a gateway that had served nobody waited over 2 s | fixed |
| [251](bugs/251-skips-outside-every-budget.md) | Groups' skips were outside every budget | fixed |
| [252](bugs/252-forged-ends-stall-the-control-loop.md) | A cursor with many forged ends kept a topic's leader busy | fixed |
| [253](bugs/253-partial-skip-called-refused.md) | A group's skip that held in some topics was called refused | fixed |
| [254](bugs/254-revocation-beside-an-empty-disk.md) | A revoked token worked again where an emptied broker made the majority | fixed |
| [255](bugs/255-recovery-brings-back-an-old-retention.md) | A vnode's recovery brought back an old retention, which deleted intact records | fixed |
| [256](bugs/256-republish-under-another-token.md) | `keel orphans republish` stored the records twice if it was repeated under another token | fixed |
| [257](bugs/257-size-retention-after-a-recovery.md) | After a vnode's recovery, retention by size deleted some of the newest records | fixed |
| [258](bugs/258-librdkafka-waits-twice.md) | At a frozen listener librdkafka waited for two timeouts, and the documented settings missed 2 s | fixed |
| [259](bugs/259-deleted-files-come-back-on-a-full-disk.md) | After a power cut, deleted files came back onto a full disk, and the broker could not start | fixed |
| [260](bugs/260-blocked-log.md) | A broker whose standard error blocked hung, and its clients never left it | fixed |
| [261](bugs/261-small-records-called-too-large.md) | A named Java producer called the records before an oversized one too large | fixed |
| [262](bugs/262-restore-over-the-live-files.md) | The guide let a backup be unpacked over the live files | fixed |
| [263](bugs/263-tail-counted-as-kept.md) | After a vnode's recovery, retention by size counted a failed writer's tail as kept | fixed |
| [264](bugs/264-sarama-after-an-outage.md) | After a long outage an idempotent Sarama producer never sent again | fixed |
| [265](bugs/265-child-waits-for-its-parent.md) | A vnode with two live replicas has no leader while an earlier vnode has none | fixed |
| [266](bugs/266-republisher-names-at-the-gateways.md) | HTTP and gRPC ignored the rule for a republisher's names | fixed |
| [267](bugs/267-revocation-forgotten-by-a-kept-disk.md) | A revoked token worked again if the one broker that knew had not saved it | fixed |
| [268](bugs/268-gateway-passes-on-its-own-refusal.md) | After a missed step of a token's replacement, gateways called valid tokens invalid | fixed |
| [269](bugs/269-removed-broker-rejoins-after-a-restore.md) | After a restore that had first missed a broker, a removed broker joined again by itself | fixed |
| [270](bugs/270-blocked-log-keeps-a-broker-running.md) | A broker that had to stop ran on while its standard error was blocked | fixed |
| [271](bugs/271-recovery-takes-a-taken-back-retention.md) | A vnode's recovery brings back a retention that a late rollback had taken back | fixed |
| [272](bugs/272-recovery-prefers-taken-back-segments.md) | A vnode's recovery drops the newest records for a segment that a late rollback had taken back | fixed |
| [273](bugs/273-two-histories-and-no-survivor.md) | A vnode's recovery with no survivor prefers a history that a late rollback had taken back | fixed |
| [274](bugs/274-kafkajs-resend-under-new-numbers.md) | An idempotent KafkaJS send was stored twice when it was resent under the next numbers | fixed |
| [275](bugs/275-republish-of-a-taken-back-segment.md) | `orphans republish` refuses a tail whose segment began after a restart that was taken back | fixed |
| [276](bugs/276-kafkajs-falls-behind-its-notes.md) | After one paused broker an idempotent KafkaJS producer never sent again | fixed |
| [277](bugs/277-recovery-prefers-a-taken-back-namesake.md) | A vnode's recovery replaces a live topic with a namesake that a late rollback had taken back | fixed |
| [278](bugs/278-two-slow-disks-of-a-vnode.md) | A vnode with two very slow disks takes minutes to move its segments off them | fixed |
| [279](bugs/279-sarama-hangs-at-a-failed-batch.md) | After a long outage an idempotent Sarama producer could still hang | fixed |
| [280](bugs/280-gateways-stall-at-one-cut-link.md) | With one link cut, the gateways at its two ends stalled some topics for as long as the cut lasted | fixed |
| [281](bugs/281-removed-broker-still-rejoins.md) | A removed broker still joined again, if the missed broker had found its disk sound | fixed |
| [282](bugs/282-new-client-among-dead-brokers.md) | A new client waited 3 s while three of nine brokers were down | fixed |
| [283](bugs/283-inbound-hole-misses-two-seconds.md) | After the fix of 249, a link that dropped large packets inbound often cost about 3 s | fixed |
| [284](bugs/284-second-recovery-cuts-adopted-segments.md) | A second recovery cut out segments that the first had adopted | fixed |
| [286](bugs/286-republish-after-a-recovery.md) | After a late rollback and a vnode's recovery, `orphans republish` stores resent records twice | fixed |
| [287](bugs/287-padding-congests-a-narrow-link.md) | The padding of pings stalled brokers on very narrow links | fixed |
| [288](bugs/288-recovery-loops-on-a-large-namesake.md) | A recovery began again for ever if a taken-back namesake had very many segments | fixed |
| [289](bugs/289-missed-brokers-use-the-copies.md) | Brokers that a restore never stopped took the copies for their peers | fixed |
| [290](bugs/290-replaced-majority.md) | A majority that was to be off can acknowledge records that are lost | contained; the rest has no fix |
| [291](bugs/291-restarts-use-up-the-reserve.md) | On disks that something else keeps full, restarts use up the reserve | fixed |
| [292](bugs/292-missing-right-taken-for-an-outage.md) | Under a token without `describe:cluster`, the status reported a false outage | fixed |
| [293](bugs/293-kafkajs-reports-records-it-never-sent.md) | KafkaJS reported records as stored that it had never sent | fixed |
| [294](bugs/294-close-takes-97-seconds.md) | In an outage, a Java client with a subscription took 97 s to close | fixed |
| [295](bugs/295-follow-handler-stops-the-client.md) | A checked exception from a `follow` handler stopped the whole Java client | fixed |
| [296](bugs/296-quota-expels-a-grpc-member.md) | A gRPC member was expelled while its request waited for the token's quota | fixed |
| [297](bugs/297-quota-fails-keel-consume.md) | Under a quota, `keel consume` failed on a healthy cluster | fixed |
| [298](bugs/298-packets-too-large-for-the-path.md) | A path that dropped only jumbo frames, or only a client's large packets, stalled produces unnoticed | fixed |
| [299](bugs/299-black-holes-without-the-segment-limit.md) | Off Linux for x86-64, some paths that drop large packets still stall produces unnoticed | **open** |
| [300](bugs/300-member-rejoins-at-latest.md) | After a recovery or a restore, a running member that had begun at `latest` skipped records | fixed |
| [301](bugs/301-tiny-kafka-records-called-too-large.md) | Kafka's listener failed tiny records for good as too large | fixed |
| [302](bugs/302-put-of-a-new-topic-gets-404.md) | The deletions of other topics starved a creation, and HTTP then said "create it first" | fixed |
| [303](bugs/303-recovery-repeats-a-taken-back-deletion.md) | A vnode's recovery deletes a live topic, by a deletion that a late rollback had taken back | fixed |
| [304](bugs/304-recovery-repeats-a-taken-back-expiry.md) | A vnode's recovery drops live records, by an expiry that a late rollback had taken back | fixed |
| [305](bugs/305-one-rebalance-deposes-leaders.md) | One join to a large group stalled the control loops, and deposed leaders | fixed |
| [306](bugs/306-old-volumes-outvote-a-recovery.md) | Lost volumes that returned after a recovery became the cluster again | fixed |
| [307](bugs/307-republish-after-the-resends-expired.md) | `orphans republish` stored a resent record again, once retention had deleted the resend | fixed |
| [308](bugs/308-repeated-republish-stores-twice.md) | A repeat of `orphans republish` stored its own records again, if a resend had expired in between | fixed |
| [309](bugs/309-deletion-tells-possible-gap.md) | The deletion of a topic with an offline range told its readers `POSSIBLE_GAP` | fixed |
| [310](bugs/310-resend-after-turning-tokens-on.md) | A named producer's resend was stored twice across the restart that turns tokens on | fixed |
| [311](bugs/311-group-of-many-topics-deposes-leaders.md) | A group that read 10,000 topics stalled the control loops, and took no more members | fixed |
| [312](bugs/312-survivor-missed-the-rollback.md) | A recovery from a witness that never heard of its rollback keeps the history that was taken back | fixed |
| [313](bugs/313-upgrade-loses-topics.md) | The fix of 302 made an upgrade from an earlier build lose topics | fixed |
| [314](bugs/314-frozen-member-keeps-keys-under-quota.md) | The fix of 296 let a frozen member under a quota keep its keys for up to 60 s | fixed |
| [315](bugs/315-kafkajs-sendbatch-refused-for-minutes.md) | After one killed broker, an idempotent KafkaJS `sendBatch` was refused for minutes | fixed |
| [316](bugs/316-kafkajs-stops-when-listeners-are-added.md) | Adding Kafka listeners stopped busy idempotent KafkaJS producers for good | fixed |
| [317](bugs/317-kafkajs-sendbatch-stored-twice.md) | After a reset connection, an idempotent KafkaJS `sendBatch` can be stored twice | a limit of KafkaJS |
| [318](bugs/318-copy-takes-a-missed-brokers-map.md) | A copy took the map of a missed broker that was never stopped | fixed |
| [319](bugs/319-lag-of-zero-on-a-failure.md) | A group that could not read was said to have a lag of exactly 0 | fixed |
| [320](bugs/320-resend-in-another-tail.md) | `orphans republish` stores a record twice if its resend is in another orphaned tail | fixed |
| [321](bugs/321-certs-signs-as-the-wrong-ca.md) | `keel certs` replaced a broker's files with a certificate that no CA had signed | fixed |
| [322](bugs/322-mixed-group-deposes-leaders.md) | The first fix of 305 stalled the control loops for a group whose members read different topics | fixed |
| [323](bugs/323-recovery-puts-a-republished-tail-back.md) | A recovery with no survivor puts a republished tail back into its topic | fixed |
| [324](bugs/324-java-2-0-stranded-by-a-dead-seed.md) | Kafka's Java producer 2.0 was stranded when its leader and its only seed were dead | fixed |
| [326](bugs/326-recovery-believes-higher-taken-back-terms.md) | A recovery believes a history that was taken back, if that has the higher terms | fixed |
| [327](bugs/327-kafkajs-mislabels-its-leader.md) | KafkaJS can mislabel its connection to the leader, and then fails every send | **open** after a change of listeners; otherwise a limit of KafkaJS |
| [328](bugs/328-unmarked-copy-of-a-republished-tail.md) | A recovery puts a republished tail back, from a copy that no audit has marked | fixed |
| [329](bugs/329-tunnel-hides-a-frozen-broker.md) | A tunnel's relay hid a frozen broker from a gateway | fixed |
| [330](bugs/330-snapshot-of-a-broker-that-was-down.md) | A snapshot of a broker that was down takes the map of brokers that a restore missed | contained; the rest has no fix |
| [331](bugs/331-stall-during-start-crashes-the-broker.md) | A broker that was starved or paused while it started died with a `NullPointerException` | fixed |
| [332](bugs/332-short-wait-starves-under-a-shared-quota.md) | The fix of 314 starved a gRPC member with a short wait, under a shared quota | fixed |
| [333](bugs/333-throttled-delivery-has-no-cursor.md) | The fix of 314 gave a member's first throttled delivery no cursor | fixed |
| [334](bugs/334-kafkajs-still-stops-when-listeners-are-added.md) | After the fix of 316, adding listeners still stopped busy KafkaJS producers | fixed |
| [335](bugs/335-stand-ins-stop-when-lost-machines-boot.md) | The fix of 318 stopped the true brokers when lost machines booted first | fixed |
| [336](bugs/336-moved-broker-gets-no-map.md) | The fix of 318 kept the map from a moved broker, so one lost disk stopped the cluster | fixed |
| [337](bugs/337-deleted-topic-returns-at-a-second-recovery.md) | After the fix of 326, a deleted topic could return at a second recovery | fixed |
| [338](bugs/338-copy-takes-the-map-of-a-missed-half.md) | The fix of 336 let a restored copy take the map of a missed half | fixed |
| [365](bugs/365-second-recovery-revives-a-given-up-history.md) | A second recovery took up parts of the history that the first had given up | fixed |
| [366](bugs/366-quarantine-of-a-restored-disk.md) | The quarantine of a restored disk cost a replica that the restart rule had saved | fixed |
| [375](bugs/375-lone-restore-taken-for-the-clusters.md) | A client takes the restore of one disk for that of the cluster | **open** if no peer had saved the lost boot |
| [390](bugs/390-one-kafka-record-fails-others.md) | One refused Kafka record failed, lost or reordered the good ones behind it | fixed |
| [400](bugs/400-stopped-group-has-no-lag.md) | A group that missing records had stopped had a lag of 0 | fixed |
| [401](bugs/401-lag-of-a-hot-key.md) | The lag of a hot key was an eighth of the truth | fixed |
| [402](bugs/402-abandoned-groups-hide-a-stalled-one.md) | Abandoned groups hid a stalled one from the alerts | fixed |
| [410](bugs/410-revocation-lost-by-a-restore.md) | A restored disk let a revoked token work again | fixed |
| [411](bugs/411-removed-replica-with-an-old-map.md) | The status allowed a second restore while the first disk could still vote | fixed |
| [412](bugs/412-resend-with-nulls-across-the-upgrade.md) | A Kafka resend with a null was stored twice across the upgrade | fixed |
| [420](bugs/420-released-build-mixes.md) | A new broker joined a cluster of 9e5c7478 | fixed |
| [421](bugs/421-containers-lose-the-proof.md) | Containers on one host lost the continuity proof | fixed |
| [422](bugs/422-wait-is-silent-with-tokens.md) | With access tokens, a wait raised no alert and looked like a dead cluster | fixed |
| [423](bugs/423-start-one-by-one.md) | With one broker gone, starting the others one by one needed an operator | fixed |
| [424](bugs/424-status-during-a-start.md) | The status counted a starting broker's copies, and did not name the broker that two starts waited for | fixed |
| [425](bugs/425-old-rollback-voids-a-proof.md) | An old rollback voided a later continuity proof | fixed |
| [426](bugs/426-replaced-disks-copy-gets-no-map.md) | The copy of a replaced disk was ready, and never joined | fixed |
| [430](bugs/430-new-clients-lose-headers-on-old-brokers.md) | New Python and Node clients lost headers on a broker of 9e5c7478 | fixed |
| [440](bugs/440-misread-settings-and-lines.md) | A comment became part of a broker's directory, and a byte order mark part of a key | fixed |
| [460](bugs/460-recovery-releases-a-given-up-disk.md) | After a vnode's recovery, a given-up disk dropped its orphaned tails unasked | fixed |
| [461](bugs/461-recovery-forgets-the-end-of-a-segment.md) | After a vnode's recovery, a given-up disk dropped the end of a segment unasked | fixed |
| [470](bugs/470-stale-proof-beside-an-empty-segment.md) | After a start with a stale proof, an empty segment stayed under-replicated | fixed |
| [471](bugs/471-rollback-after-the-seal.md) | A witness's rollback after a seal listed a false orphaned tail | fixed |
| [472](bugs/472-ended-session-takes-a-new-token.md) | A Java consumer's commit failed with `NOT_OWNER` when its topic was made again | fixed |
| [495](bugs/495-correction-outlives-wrong-clocks.md) | A writer stamped a record by clocks that had since been set right | fixed |

## Before the numbered list

| What was wrong | How it was found | The test |
|---|---|---|
| Each side of a partition could found a cluster, though all the brokers had met. | Review; 25 seeds of 25 then failed | `ClusterInitializerTest.theTwoSidesOfAPartitionDoNotEachInitializeACluster` |
| New brokers that met each other before their seed had answered could found a rival to its cluster. | Review; 25 seeds of 25 then failed | `ClusterInitializerTest.newcomersThatMeetEachOtherFirstDoNotInitializeARivalToTheirSeed` |
| After an hour gossip forgot a founder that was down, and a second init made a second cluster. | Review | `ClusterInitializerTest.anInitializerThatIsCutOffIsRememberedForLongerThanTheDead` |
| A snapshot's pieces ended only between groups. A group of over 8 MiB, which any client could build by commits, stopped each replica of its vnode at the next snapshot. | Review | `HugeCursorTest.aGroupLargerThanAFrameIsSavedAndRestored` |
| Forged cursors could cut a committed cursor finer without end, and look-ups and streams took cursors of any size. | Review | `HugeCursorTest.commitsCannotCutTheCommittedCursorEverFiner`, `aCursorCutTooFineIsRefusedWhereverItIsShown` |
| Streams were limited by their number but not by the size of their cursors, so one connection could fill the heap. | Review | `HugeCursorTest.aConnectionsStreamsAreBoundedByTheSizeOfTheirCursors` |
| Claims were batched by their number. Large ones outgrew a frame, broke the link to the coordinator, and failed other members' batches. | Review | `HugeCursorTest.largeClaimsDoNotKeepAnotherMembersBatchFromBeingConfirmed` |
| A join from a cursor sent all of it to each of its topics, over the links that carry Raft. | Review | `HugeCursorTest.aJoinDoesNotSendItsWholeCursorToEveryTopic` |
| A deletion put every range's producers into one entry. Beyond 4 MiB it was refused for ever, and the topic was left fenced but not deleted. | Review | `ManyProducersTest.aTopicWithManyProducersInEachRangeCanBeDeleted` |
| A writer asked for a roll at 10,000 producers but went on taking more. Enough of them made its seal too large to commit, and jammed the range for good. | Review | `ManyProducersTest.aCrowdThatArrivesBeforeTheRollDoesNotJamTheRange` |
| A range's table of producers was limited by its rows, but merges lengthen each row, so it could outgrow the message that opens a segment. | Review | `ProducerTableTest` |
| A writer that missed its topic's deletion was never stopped, and went on telling readers that they were caught up. | Review | `DeletedTopicTest` |
| A request or answer that outgrew a frame broke its connection, with every other call on it, at each retry. | Review | `FrameLimitTest` |
| Under a load that never let up, sorting left no time to free the space of deleted segments, so the disk filled. | Review, with storage on real threads and a real disk | `SortAndCompactionTest.spaceComesBackEvenUnderALoadThatNeverLetsUp` |
| With the link between two brokers cut and every majority standing, deliveries and joins that needed that link stopped for as long as the cut lasted. | Review | `PartialPartitionTest` |
| An idle segment whose writer had given up was never filled in on a follower that came back. | Review | `AbandonedSegmentTest` |
| Altering a topic while a writer was being opened left that writer with the old settings. | Review | `AlterTopicTest` |
| A group could have 2,048 members of 1,000 topics each, and sharing it out took time in the square of its topics, on the control loop of every replica. | Review | `HugeGroupTest` |
| A poll whose future was cancelled or timed out still took records, and the next commit covered them unseen. Until it ended, it also kept other polls out. | Review of the client | `ConsumerTest.aCommitNeverCoversTheRecordsOfACancelledPoll`, `ReaderTest.aCancelledPollMakesWayForTheNext` |
| A join whose future was cancelled left a member that held keys and sent heartbeats for ever. | Review of the client | `ConsumerTest.aCancelledJoinLeavesNoMemberHoldingKeys` |
| Committing another member's cursor succeeded, though it committed nothing. | Review of the client | `ConsumerTest.aMemberCannotCommitAnothersCursor` |
| Closing a consumer and then its client dropped a leave that was under way, so the keys were stuck for 10 s. | Review of the client | `ConsumerTest.closingTheClientWaitsForAMemberThatHasBegunToLeave` |
| After a new generation each of a member's streams caused a sync of its own, each backing off for longer, up to 400 ms. | Review of the client | `ConsumerTest.aNewGenerationDoesNotDelayTheRecordsOfAMemberWhoseKeysStay` |
| While other records kept arriving, polls never reported that some keys had stopped, as when their topic was deleted. | Review of the client | `ConsumerTest.aBusyTopicDoesNotHideThatAnotherHasFailed` |
| A late "no such topic" also failed records that were sent after the topic had been made. | Review of the client | `ProducerTest.aRecordSentAfterItsTopicWasMadeIsNotToldThatThereIsNone` |
| Headers were read after `send` returned, so a sender that reused its map stored the wrong ones. | Review of the client | `ProducerTest.headersAreStoredAsTheyWereWhenSent` |
| A send to a named producer that was closed or full failed the records that it had already taken. | Review of the client | `ProducerTest.whatWasSentBeforeACloseCarriesOnAndWhatComesAfterIsRefused` |
| A producer kept an outbox for every topic that it had found not to exist. | Review of the client | `ProducerTest.nothingIsKeptOfATopicThatDoesNotExist` |
| A call that raced with closing the client was lost with the loop's queue, and its future never completed. | Review of the client | `ClientTest.aCallThatRacesWithTheEndOfTheLoopStillFails` |
| A reader outlived its client, and on a shared loop went on retrying for ever. | Review of the client | `ClientTest.aClientThatIsShutDownInAnOutageFailsWhatRemainsAndLeavesItsLoopIdle` |
| A null argument threw on the client's thread, which stopped the client for all its users. | Review of the client | `ClientTest.aNullIsThrownBackAtItsCallerAndHarmsNobodyElse` |
| Each success in a healthy range reset the backoff of an unreachable one, so retries kept pace with the traffic. | Review of the client; counting frames | `ClientTest.trafficToOtherRangesDoesNotHurryTheRetriesOfOneThatCannotBeReached` |
| A writer whose clock jumped a day ahead made its range forget every earlier producer, so a resent record could be stored twice. | Review | `ProducerTableTest.aProducerIsForgottenAfterADayOfSegmentsButNotByOneJumpOfAClock` |
| A split of a range that had been merged away could halve its ancestors, meet the limit on ranges, and say `refused`. | Review | `ResentAdminCallsTest.aSplitThatAMergeOvertookHasNoEffectUntilItIsMadeAgain` |
| A leader that knew of no broker as up threw when it placed a segment. | Review | none |
| Beyond 50,000 producers a range forgot the longest silent without a word, and stored their resends again. | Known limit, then a story | `ManyProducersTest.aResendThatTheRangeCanNoLongerJudgeIsUnknownAndNotStoredAgain`, `aNameOutlastsAnyCrowdAndNewNamesWaitForOldOnesToAge` |
| Of two changes to a topic's settings made at once, both succeeded and one was lost. | Review | `AlterTopicTest.changesMadeAtOnceAreAllKept` |
| Only a whole frame was a sign of life, so a large record never crossed a slow line, in either direction. | Review | `SlowConnectionTest` |
| A record in flight outlived its producer's timeout by up to 10 s. | Review of the client | `ProducerTest.aRecordInFlightFailsOnTimeAndLaterOnesCarryOn` |
| Each silent seed cost a client its whole timeout, on top of the request's own limit. | Review of the client | `ClientTest.silentSeedsDoNotEachCostTheirTimeout` |
| A search that probed a damaged sorted file failed, though the records it wanted were in a sound one. | Review | `DamageTest.aMissingFileHidesNothingInTheOthers` |
| A broker that fell idle could keep up to eight old journal files for ever. | A story that waited for a damaged one to go | `SortAndCompactionTest.anIdleBrokerKeepsNoOldJournalFilesForReuse` |
| Offered a few times what it could take, a cluster suspected its own brokers, sealed and resent, and stored almost nothing for long after the load had gone. | Real brokers on two cores; then a story | `OverloadTest.brokersOfferedTwentyTimesAsMuchSettleIntoCarryingItAndLoseNoMember` |
| Each reader that stopped reading could hold 16 MiB of a broker's memory, with no limit on them all. | Review | `OverloadTest.hundredsOfStuckReadersHoldBoundedMemoryAndDelayNobody` |
| A producer answered `OVERLOADED` with a look-up and a resend of its whole window, so most of what it sent was in vain. | Review; counting bytes | `OverloadTest.disksThatCannotKeepUpKeepTheirPaceAndLittleIsSentInVain` |
| An HTTP `PUT` that had made its topic, and then failed to alter it, said `refused`. | Review of the gateway | `AlterTopicTest.anHttpPutThatMadeItsTopicIsNotCalledRefused` |
| HTTP callers that hung up left their work running, with no limit on how much. | Review of the gateway | `HttpServerTest.workThatNobodyWaitsForAnyMoreIsBounded` |
| MicroRaft counted a learner in its check for a lost quorum, so a leader cut off with one never stepped down. | Known from reading, and it mattered once there were learners | `ReconfigurationTest.aLearnerKeepsNoLeaderInOffice`, patch 19 |
| MicroRaft's timer for a transfer of leadership outlived the term. A leader elected again within 100 ms logged `no leadership transfer state` as an error. Nothing else came of it. | The log of a run, then reading | Patch 20 |
| Cluster status could show nothing under-replicated for seconds after a disk was wiped, and while a vnode gave no answer. | Review | `VnodeRepairTest.theStatusIsNeverZeroAfterAWipeOfAnyBrokerUntilItIsRepaired` |
| A link that had heard its peer's mark but not yet its welcome stopped counting silence. If the peer lost power just then, it was never dialled again, and a Raft replica stayed mute to that leader for good. | `simulate`, seed 1968 | `ReconnectTest.aPeerThatLosesPowerJustBeforeItsWelcomeIsDialledAgain` |
| A client that was sent to a new broker learnt its address at once, but dialled only after its link had given up, 0.9 s later. A failover onto that broker took over 2 s. | `simulate`, seeds 72 and 2395 | `ReconnectTest.aPeerIsDialledAsSoonAsItsAddressIsKnown` |
| A new leader began to find out that the last one was gone only when a client asked for its segment, and the last one had held that client for 0.75 s first: over 2 s in all. | `simulate`, seed 2270 | `CutOffLeaderTest.theNewLeaderFindsOutThatTheWriterIsGoneBeforeAnyoneAsks` |
| A member that was sent to a cut-off replica just after an election waited 1.5 s at its gate, and so over 2 s in all. | `simulate`, seed 2877 | `CutOffLeaderTest.itSoonSendsAwayAMemberWhoseBatchItCannotHaveConfirmed` |
| The lab's Kafka members rested whenever records came late, even with cores to spare, which only added to Kafka's waits. | Review of the driver | `FetchPacerTest.noRestIsTakenWhileThereAreCoresToSpare` |
| After a failed flush, a restart without a reboot trusted journal pages that had never reached the disk. | Review | `JournalTest.whatARestartShowsAfterAFailedFlushOutlivesAPowerCut` |
| An acknowledgment that arrived after its sender's restored disk had been cleared was never held against it. | Review | `RolledBackDiskTest.anAcknowledgmentThatArrivesAfterTheQuestionIsStillHeldAgainstIt` |
| A broker with a new disk was told that another was running with its id, until gossip had buried the old one. | The log of `RestoredDirectoryIT` | `BrokerRegistrationTest.aNewDiskAtTheOldOnesAddressHasItsNameAtOnce` |
| Probes recorded their fetches under a name of their own, and their descriptions without the coordinator. An ok for a member that had left, or from a second coordinator, would have gone unseen. | A false "unknown member" alarm in `simulate`, then reading the workload | `LEFT_MEMBER_REFUSED` now counts them |
| A fleet waited at its close for processes long dead, by numbers that others had since been given, and threw after 30 s. | Two `chaos` runs, of 14 and 19 minutes | none |
| After an outage, a producer whose timeout was shorter than its backoff could be refused for ever: each record expired before the next look-up, or left it no time. | `chaos`, twice, as a missed deadline | `ProducerTest.aProducerWhoseTimeoutIsShorterThanItsBackoffRecoversFromAnOutage` |
| A MicroRaft follower rejected a late heartbeat of an old term as if the logs differed. A leader that had won the new term too logged `Cannot decrement next index` as an error, though nothing was lost. The first guess, a rejection overtaken by a success, was wrong: mending that left all 18 such lines in 1,500 seeds. | The log of `simulate`; seed 700107 at f7ddada, with `--frames` | Patch 21 |
| When a broker died, a vnode that its third replica had won was handed to its second six seconds later, so its groups moved twice. | `MassGroupFailoverTest` at 15,000 groups | `MassGroupFailoverTest`, with 64 vnodes |
| A link that had once been wrong about a death stayed more patient for 20 s, which took the next real failover past 2 s. | The checker, in about one seed in 1,100 | `BusyServerTest.aPeerThatKeepsBeingWronglyGivenUpIsWaitedForLongerUntilItHasBeenCalm` |
| A replacement disk that died before it held anything was dropped from a roster of three. New segments then named two disks, counted as whole, and could never be sealed once either was lost. | Review | `VnodeRepairTest.aReplacementThatDiesUnusedStaysOnTheRosterSoThatSegmentsStillNameThreeDisks` |
| A full disk that was replaced within a round by another full one looked like no change, so its sealed segments were not rebuilt until their vnodes changed leaders. | Review | `ReReplicationTest.aFullDiskThatIsReplacedAtOnceByAnotherFullOneIsStillRebuilt` |
| If the only broker that could take a lost Raft replica was limping, the group stayed at two of three for as long as it limped. | Review | `VnodeRepairTest.replicasAreRebuiltOnADegradedBrokerIfThereIsNoOther` |
| Ranges that split at once were each placed without knowing of the others' halves, so 24 ranges fell 5, 10 and 9 on three brokers, and a broker could be left with none. | `SplitMergeTest.aHundredfoldLoadSpreadsOverTheBrokersAndThenMergesBack`, once other changes had reshuffled its run | `SplitMergeTest.rangesThatSplitAtOnceAreSharedEvenly` |
| A start waited for a majority of the whole roster. If a second broker of four went after the first was rebuilt but before it was dropped, one that restarted never served again, nor did the root. | `simulate`, seeds 6189 and 16293 | `VnodeRepairTest.aBrokerThatIsRebuiltButNotYetDroppedHoldsUpNoStartAfterTheNextLoss` |
| A wiped broker, which has no reserve yet, crashed if there was no room for its identity or the map. | `simulate`, seeds 1008515, 1009236 and 1012039 | `FullDiskClusterTest.aWipedBrokerWithNoRoomForItsIdentityOrItsMapJoinsOnceThereIsSome` |
| Peers ask an overloaded broker again sooner than clients do, so they took each bit of room, and its own producers waited for seconds. | `simulate`, seed 1008627 | `AppendAdmissionTest` |
| The check of minorities counted a newcomer that had not yet joined, and so took three brokers of six for three of seven. | `simulate`, seed 1006544 | None: the seed gives another run now |
| At a cut-off broker, a batch that waited behind two questions at the gate then waited out the limit again, 2 s in all. | `simulate`, seed 39594 | `CutOffLeaderTest.itSoonSendsAwayAMemberWhoseBatchItCannotHaveConfirmed` |
| When a connection to a sound leader broke, calls waited for a look-up that was stuck at a dead replica, though the leader had been dialled again at once. | `simulate`, seed 56577 | `BrokenConnectionTest` |
| Not the broker's: chaos demanded that a topic never gain a record after its audit. But when cut-off clients were reconnected, the network delivered eight produces that they had given up as unknown, 1.3 s after the last record, as P3 allows. | `chaos`, seed 11; the kept disks were read | `EarlierRoundsTest` |
| With permits, a deletion right behind a group's last leave escaped the revocation, and an old stream went on being served. | Review | `PermitTest.norDoesOneWhoseDeletionCameOnTheHeelsOfTheLastLeave` |
| With permits, a coordinator had one chance to notice a split. | Review | `PermitTest.aSplitIsNoticedThoughTheFirstWordOfItComesToNothing` |
| With permits, members took up to 2 s to notice that their coordinator had handed over. | The test | `MassGroupFailoverTest` |
| A broken invariant while a Raft entry was being stored was caught by MicroRaft, which ended that one replica and left the process running. | Removing a rule on purpose | `BrokenInvariantTest` |
| A member's fetch of keys that were merged into a range with another member's hung for 8 s past its wait, and then blamed a broker that was answering. | `CursorPropertiesTest`, on one random history | `GroupsTest.aMergedRangeIsServedOnlyToTheMemberThatKeepsItAndOnlyForTheKeysThatItHas` |
| With permits, a coordinator that was cut off during a revocation kept its callers for 4 s. | `simulate`, seed 10636 | `PermitTest.aCoordinatorThatIsCutOffWhileItRevokesSendsItsCallersOn` |
| A broker whose tasks were slow took 6 s to find that it was in a minority, since it measured its grace in rounds. | `simulate`, seed 53552 | `MinorityDetectorTest.aSlowBrokerKnowsItInTimeToo` |
| A producer whose timeout was shorter than a look-up gave each look-up up with its records, and never learnt the way. | Histories of `chaos` on a loaded machine | `ProducerTest.aProducerWhoseTimeoutIsShorterThanALookUpStillLearnsTheWay` |
| A client's lanes tried an overloaded broker in rotation, so one could miss each bit of room while younger records got in. | `simulate`, seed 1008627 again, at 96a38b0 | None: the seed gives another run now |
| A newcomer with a slow disk stayed a second behind a busy group, so it was never made a voter. | The test, once other changes had reshuffled its run | `VnodeRepairTest.replicasAreRebuiltOnADegradedBrokerIfThereIsNoOther` |
| A leader whose Raft link had given a dead writer up waited out the same silence again on its link to that data plane, after the client had too. | `simulate`, seed 33315 | `SilentWriterTest` |
| Most likely not the broker's: a story waited for ever for its members to bill certain records, though a probe's commit can cover one for a member that then leaves. This was inferred by reading; the run kept no history. | `CrashIT`, once | none |
| Each change of coordinator gave a dead member its whole timeout again, so its keys could wait 20 s and more. | Reading the paused leader's long waits against its churn windows | `SessionTimeoutTest`, `PausedCoordinatorTest` |
| Each client found out for itself that a broker had frozen, when it next needed it, so one record could wait out several silences in a row. | `PausedCoordinatorTest` | `MissingBrokerTest` |
| When all brokers were overloaded at once, the first to limp was believed, and its vnodes left and came back in the midst of it. | Counting frames in `OverloadTest`'s story | `OverloadTest` |
| A journal file that had been cut short or removed was kept as a retained journal file, so the copy lost records that were still in memory. | Review | `RetainedJournalFileTest.aFileThatIsSeenToHaveLostThemIsNotKeptForMemoryStillHasThem` |
| When a retained journal file could not be opened, its sorted file stayed open, so a broker that was short of file descriptors lost one more at each read. | Review | `SortedFileReaderTest` |
| A member that had come to a new term by its route went back to the old one, when a `Sync` that the old coordinator had answered arrived late. | Review | `LateAssignmentTest` |
| After a silence of 3 s, a member's leave overtook the commit that it had sent just before, which was then refused. | Review | `SessionTimeoutTest.aLeaveDoesNotOvertakeACommitThatEndsASilence` |
| A look-up was given a hint for each time that it named a vnode, so one frame could have a broker build an answer many times its size. | Review | `BadInputTest.aLookUpThatNamesOneVnodeOverAndOverIsToldOfItOnce` |
| A broker's heap grew at each marking, whatever was live: to 720 MiB resident in ten minutes. | `soak` | none but `soak` |
| The scrub went through a retained journal file of small batches once for each segment, so it was up to 32 times slower there than its rate says. | Review | `RetainedJournalFileTest.theScrubKeepsItsPaceThoughEachSegmentIsSpreadOverTheWholeFile` |
| Readers starved on a broker that producers saturated. | `bench`, with a firehose | `SaturatingProducersTest` |
| The chaos run could harm a second disk before damage to a retained journal file had been found. | Review | none |
| A broker with nothing to write stayed strained for good, if its last flush had taken between 30 and 100 ms. So it waited 30 s for its vnodes, not 3. | `GracefulHandoverTest`, when a change of timing reshuffled it | `GracefulHandoverTest.aBrokerWithASlowDiskLosesItsWorkUntilItIsWell`, by chance only |
| A broker that shared nothing with a frozen one began its 0.6 s only at a client's complaint, so a pause stalled some records for 1.3 s. | Counting calls in each 100 ms of the paused leader | `MissingBrokerTest.brokersThatHadNoBusinessWithItDoNotWaitItOutAnew` |
| Where a broker is overloaded by each batch, each segment ends after one, and a roll takes 0.4 s, a producer can lose the race for five segments in a row: it waited 2.1 s. With that seed's scenario held fixed, 50 runs of 1,000 miss the 2 s, and 43 did at 6587f31. Ending the backoff at `OVERLOADED` (50), sending the longest waiting first (45) and both (52) did not help, so none was kept. It came once more in 12,000 seeds while followers' replacement was built, though none was replaced in that run: two of three brokers limped, the third was cut off, and a produce ended 2.1 s after that. Both seeds then passed, but only because they got other runs: [their scenarios still failed](overload.md#the-race-for-room). Seed 40086244 showed it at 2b750d3. | `simulate`, seeds 517103, 6806 and 40086244 | `OverloadedStoreTest`, since the mend in the last section |
| A lookout vouched for a broker that had lost power and was back within 0.2 s, while the client's connection to its old process was half open. A member waited 9.6 s. | `simulate`, seed 11084 | `LookoutTest.aConnectionThatAPowerCutLeftHalfOpenIsNotVouchedFor` |
| In `chaos`, members still polled during the audit. Eight produces of unknown outcome, from a marooned client, were first delivered 13 s after their sending and 65 ms after the audit, which is legal. `check` took them for lost. The run had judged its history just before, and passed; so does `check` without the two reads that ended after the audit. Nothing shows whether those eight then stayed. The history is now concluded when the audit has read all, and the audit then reads on to each topic's end. | Checking a round's history again after its clients had closed: seed 9234001 on 7 brokers, at 102665e | `HistoryRecorderTest.noCallEndsAfterTheConclusion` |
| A writer dismissed one follower while the other was down, if that one lacked nothing. It could then commit nothing until it had its substitute, and did not give the segment up. | Review | `DroppedFollowerTest.recordsDoNotWaitForAReplacementWhileTheOtherFollowerIsDown` |
| The sorter rested for three times as long as its last step, with no limit. So after a stall of the disk, deleted records kept their room for three times that long. | Review | `SortAndCompactionTest.aStallOfTheDiskDoesNotPutCompactionOffOnceItIsOver` |
| After a power cut and a quick restart, a client that had just heard from the broker could have its voucher renewed before it pinged, and so kept the half-open connection: at 3 of 20 moments between two pulses. | Review | `LookoutTest.norIsOneThatBroughtARecordJustBefore` |
| Word that a broker was missed made a link give it up even while a large frame was arriving from it. | Review | `SlowConnectionTest.aClientKeepsToABrokerThatOthersHaveMissedWhileItIsHearingFromIt` |
| Only the last broker that was missed was remembered, so with several gone, word of each was spread and cried again. | Review | `MissingBrokerTest.wordOfSeveralThatFreezeTogetherIsNotRepeatedOverAndOver` |
| A checkpoint that was cut short four bytes into its body passed its checksum, since four zeros are a sound empty chunk. The scrub let it be, and every start then crashed instead of quarantining the disk. | `simulate`, seed 44240 | `JournalTest.aCheckpointTruncatedAtAnyByteRefusesTheStart` |
| [Mended later](session-timeouts.md). A coordinator that is paused and takes its vnode back just before a dead member's time runs out restarts the count at 7 s, the longest silence on record. On the simulator, with a pause of 7 s that began 2.9 s into the silence, the member went after 16.6 s, here and at 19a36c9. That may be the handover of 15.3 s in one run of the paused leader, whose crashed members leave after 15 s. | `bench`, then a sweep of the pause's start and length | none |
| A broker that kept stalling took records 5.7 s after it was cut off with one other of 24. A count that could decide had to wait for one that could not. That made it [shorter, but gave it no bound](counting-the-reachable.md). | `simulate`, seed 516608 | `MinorityDetectorTest.soDoesOneThatKeepsStalling` |
| Once the audit concluded the history, a rehearsal's closing reads came after it and were not checked. Two reviews by reading missed it. | `bin/test` | `ExactResumeIT`, `WokenCoordinatorIT` |

## Found from outside, at e470320

| What was wrong | Why it was missed | The mend | The test |
|---|---|---|---|
| A producer whose acknowledgment was lost resent the record by its topic's name. If the topic had been deleted and made again meanwhile, the record was stored in both, under two ids, so it could be billed twice. | No random run used a deleted name again. Once they did, 4 of seeds 0 to 1,499 showed it. | A record remembers the topic in which it may be stored, and fails as an unknown `CONFLICT` instead of going to another. The first mend said `NO_SUCH_TOPIC`, which the checker rightly called a wrong answer. | `ProducerTest.aRecordThatMayBeInADeletedTopicIsNotSentAgainToItsNamesake` |
| The lab's fixed ports could lie in the system's ephemeral range, so a dial took the port of a broker that was down. | Linux's default range lies above them. | One `PortBlock` for fleets and tests reads the range, and keeps out of it. | `PortBlockTest` |
| Four safety rules could be removed with no test failing: a regained key resumes from the committed cursor; a repeated commit has its ReadIndex round; a commit without a round waits for the revocation; one topic's revocation does not answer for another's. | Each needs one kind of message held at one moment, and no test had been run against their removal. | Only tests were missing. Each story fails without its rule. | `ConsumerTest.keysThatWentAndCameBackBetweenTwoSyncsResumeFromTheCommittedCursor`, `GroupsTest.norDoesOneWhoseClockStoodStillAcceptARepeatedCommit`, `PermitTest.aCommitThatNeedsNoRoundStillWaitsForTheRevocation`, `PermitTest.aQuickTopicDoesNotAnswerForASlowOneOfTheSameVnode` |
| An overloaded store refused appends, so its room went to whichever retry came first. A producer that had backed off waited 2.4 s with one broker paused. | `simulate` found it, but the failing seed was not kept, and no story had several producers compete for room. | [One queue, admitted whole](overload.md#the-race-for-room) | `OverloadedStoreTest`, `AppendAdmissionTest` |
| A broker that stuttered or was paused in a minority took records and made assignments after the promised 5 s. | The checker gave a paused broker 5 s from its waking, the documents excused a stuttering one, and `MinorityDetectorTest`'s stutter was too regular to fail. | [A proof of majority that expires by the clock](counting-the-reachable.md) | `MajoritySamplerTest`, `MinorityTest.aWriterThatWakesInAMinorityRefusesAtOnce`, `MinorityPromisesTest.aBrokerThatStallsIsGivenNoLonger` |
| The README gave only the best case against Kafka, and a comparison of capacities was called met on runs that did not show it. | The runs' output was not kept, so nobody could hold the prose against it. | Ranges, what is unequal, and [raw results](results/README.md) or a mark that there is none | none |
| A commit of a cursor for keys that its member had released, or from before it joined again, was ok and left those keys alone. Two members billed one record. | The traffic's members always released with their last cursor, and dropped it when they joined again. The checker ignored an ok commit of another member's cursor unless a key moved, and `GroupsTest` asserted the ok. | Such a commit, or a fetch from such a cursor, [fails with `NOT_OWNER`](what-a-commit-covers.md). The traffic does all three, and the checker bills whatever lies behind an ok commit's cursor. | `HttpCommitTest`, `CommitCoverageTest`, `BillingPromisesTest` |
| The resend of a commit that had taken effect was refused once its member had expired, so its caller would skip the bill. | The checker judged each attempt alone, and an attempt that changes nothing may be refused. | It is unknown, unless the group knows that no copy took effect. The checker holds a refusal against the earlier copies. | `CommitCoverageTest`, `BillingPromisesTest` |
| A cursor forged to lie in the future could be committed, or start a group, which then skipped records for good. | Histories use only cursors that Keel gave, and the forged ones of `HugeCursorTest` were judged only by their size. | Positions that the client has not handed out are checked against the acknowledged ones. | `CommitCoverageTest.aCursorFromTheFutureMovesNoGroup` |
| `Start.from(null)` threw on the client's thread, and so aborted a client that others shared. | The test of nulls tried each argument, but not the parts of one, and NullAway checks only Keel's own callers. | `Start`, `Cursor`, `MemberRef`, `MemberId` and `FencingToken` check their parts when they are made, and `Admin` its other arguments. | `ClientTest.aNullIsThrownBackAtItsCallerAndHarmsNobodyElse` |
| Doubling a group of 256 expelled 62 members that had answered at once. Each release was a generation, and made the others stale. | No story rebalanced a large group under load. `simulate` has a handful of members in a group, and its checker allowed any member that was asked to release to be expelled. It no longer does (`LibraryExpulsions`, `MemberPromisesTest`). | [Many changes share a generation](batched-rebalances.md), and the deadline for a release stands still during a revocation. | `LargeRebalanceTest`, `ReleaseTest` |
| A silent member kept its keys for up to 16.6 s if its coordinator was paused and then took its vnode back. | It was seen, and the test and documents were loosened to match. The checker gave a member a new timeout at the start and end of each fault. | [The silence is recorded against a replicated count of ticks](session-timeouts.md). The checker holds it to 12 s through one broker's loss and return. | `SessionTimeoutTest`, `StalledConsumerTest`, `MemberPromisesTest` |
| `PausedCoordinatorTest` allowed waits of 2 s, and not 1,100 ms, from 120e83d on. | The limit was raised with no note, and not lowered again when failover became quicker. | The limit is restored. At 4d7dfc3 the longest wait in seeds 1 to 12 is 806 ms, so the system needed no change. | `PausedCoordinatorTest` |
| With 80 brokers a lost disk was never rebuilt. `RepairReadQueue` queued 256 requests, which took longer than a call's 10 s, so every chunk went to a caller that had given up. | The simulator has at most 30 brokers and little data, and the stories of pacing had two callers and large batches. | The queue is bounded by time: a request that has waited 4 s is refused. | `RepairSourceQueueTest`, with the requests of 80, 400 and 4,000 brokers |
| Once Raft logs outgrew the headroom, a full broker rewrote them all at once, ran out of room, and took no commit or deletion again. A large checkpoint had no room kept for it either. | The simulator filled one disk at a time and gave the room back within 10 s, and no story had more metadata than headroom. | `MetadataHeadroom` is kept free and held in the reserve. Raft logs are rewritten a file at a time, and long logs as snapshots. | `LargeMetadataTest`, `FullClusterCheckTest`; `simulate` runs that drill for one seed in fifty |
| A group's `coordinator`, and likewise a range's writer and followers and a vnode's replicas, could be a disk's id. The client looked the disk up in its cached roster, and `nameOf` fell back on the id. | The history recorded the coordinator's disk, not the name that the caller was given. | The coordinator names itself. `nameOf` has no fallback: a topic's description gets a newer roster, and leaves out a disk that has left it. | `BrokerNamesTest`; the checker demands that a coordinator be a serving broker (`CoordinatorPromisesTest`) |
| One range with two lost replicas stopped, for good, every group that had ever read its topic. Neither the topic nor the group could be deleted, and the range could not be brought back. | It was written down as the price of permits, and never tried. The simulator lost one disk at a time, and demanded progress only once every fault had ended. It now ends by losing two replicas of a range (`MajorityLoss`). | [A permit covers only what both followers have](offline-ranges.md), so one fence revokes it. `topic revive`, or a deletion, ends the segment from its surviving copy. | `OfflineRangeTest`, `PermitTest.aWriterThatKeepsOneFollower…` |
| Such a range also held up its topic's other keys: a client's one look-up waited on it, a merge stopped its buddy, and a group's lag could not be measured. | The same. | Look-ups and lag leave an offline range out, and its merge is cancelled. | `OfflineRangeTest` |
| A truncated journal passed for a torn one. With the record's other copy away, the damaged broker helped to seal an acknowledged record out. | `simulate` and `chaos` damaged a journal only after quiet seconds with every peer up, so a peer's mark always caught it. | A [flush watermark](flush-watermark.md) outside the journal. `simulate` damages journals at any moment, and with the peers away. | `FlushWatermarkTest`, `LostJournalTailTest` |
| After a rollback that was caught late, acknowledged records beyond a sealed end were never reported, and were deleted if the segment had been sealed empty. | The test of a late witness checked only that the disk was quarantined, and `simulate` rolls a disk back only while its witnesses are up. | The vnode keeps and reports [orphaned tails](orphaned-tails.md), and `keel orphans` exports or discards them. | `OrphanedTailTest`, `OrphanCommandsIT` |
| One wrong clock, a leader's or a writer's, deleted records that were seconds old. | The checker excused any early deletion during any clock fault. | [A majority of the vnode's clocks](clocks-and-the-floor.md) dates a segment and finds it old. The checker excuses only two brokers' clocks wrong at once. | `WrongClockTest`, `RetentionPromisesTest` |
| A timestamp from the future was inherited for good, which ended retention and spoilt starting from a time. A seal by such a clock also stopped producers from aging. | Nothing checked timestamps, or that anything is ever deleted. | Writers correct their clocks by their followers', and inherit no timestamp far ahead. `simulate` checks each key's last timestamp. | `WrongClockTest`, `ProducerTableTest` |
| A committed cursor was called expired though it had missed nothing: the floor rose over keys with no record in the deleted segment. | The checker accepted `CURSOR_EXPIRED` if any record of the topic was gone. | The floor lies after each slice's last deleted record. The checker wants a deleted record that the cursor had not passed. | `CursorExpiryTest`, `RetentionPromisesTest` |
| A resent change of settings, creation, split, merge or HTTP `PUT` undid a later call that had reversed it. | The stories lost an answer but never reversed the call before its resend, and the checker does not judge settings or layouts. | Each request quotes a version that only rises. | `ResentAdminCallsTest` |
| The resend of a commit that took effect was `refused` if its token had gone stale, so a caller that read only the outcome skipped a bill. | The checker judged resends only when they failed with `NOT_OWNER` or `UNKNOWN_MEMBER`. | A stale commit is refused only if its cursor is uncommitted, and is otherwise unknown. The checker demands that. | `CommitCoverageTest`, `WokenCoordinatorIT` |
| Such a resend was also `refused`, with `UNKNOWN_MEMBER`, if it arrived while its member's expiry was being replicated. Clearing the member's missed heartbeat failed, and that failure was given as the answer. | The window is one Raft round. `simulate` hit it once in 20,160 seeds (10393 at 55d8b01). | The state machine drops a heartbeat record of a member that has gone, and the commit is judged as usual. | `CommitCoverageTest` |
| `skipExpired` moved keys that the library had already released, so its next commit was refused with `NOT_OWNER`. | The window is the wait for a rebalance. `simulate` hit it in seeds 6806 and 16337 at 55d8b01. | Only keys that are still being read are skipped. | `CommitCoverageTest` |
| A `GroupConsumer`'s commit failed as unknown, with no fault, if 16 handovers had followed its release. An HTTP member was told unknown where its kept keys proved a refusal. | The checker forbade the library only a *refused* `NOT_OWNER`, and `simulate` has few handovers between a poll and its commit. | The library leaves released keys out of a commit, and the coordinator judges the whole cursor. The checker forbids both outcomes. | `CommitCoverageTest`, `BillingPromisesTest` |
| After a topic was made again, a fetch went on from a cursor that was ahead of an early release, and the next commit billed records that another member had billed. | The fetch checked only the topics of the current assignment, and no story combined the two. | It checks every topic of the cursor. | `CommitCoverageTest` |
| Nothing refused new topics or groups on a full disk, so they could use up the space that a deletion needs. | The full-disk drill made its metadata before it filled the disks. | A broker gossips that it is full for metadata, and its vnodes' leaders refuse them with `DISK_FULL`. | `FullDiskClusterTest` |
| If both lost replicas of a revived range returned, the acknowledged records beyond its end were dropped unreported. | The audit took matching watermarks to prove a tail unacknowledged, which holds only for a seal by a majority. The story of their return looked only at what readers get. | A revived segment's tails are [never audited](orphaned-tails.md), and stay until an operator discards them. | `OfflineRangeTest` |
| MicroRaft asserted that a candidate applies no entries when the journal asked it for a snapshot during an election, though it had none to apply. | It needs assertions on, and a rewrite of the Raft log within an election. | Patch 22 applies entries only if some are waiting. | `RaftHostRandomTest` |
| The checker excused a start from a time that passed over a record whenever a later record had a far lower timestamp, even with no clock fault, and even if the lower timestamp was the wrong one. | It was written for timestamps from the future, and tested only with those. | The excuse needs a clock fault before the record was stored, or two wrong clocks at once. | `StartsTest` |
| A voter with a slow disk, always a second behind, kept its vnode under-replicated for ever. | The status waited half a second for it, and in the one story with such a disk it sometimes got there. | It counts if its lag is as bounded as a learner's must be for promotion. | `VnodeRepairTest` |
| In a cluster of over 97 brokers, one whose sample wrongly showed a minority refused everything until the partition healed, since it counted again only when a missing broker answered. | No story had a partition large enough to be sampled and nearly even. | It samples again while gossip holds half of the roster alive. When a side of 70 in 200 grows to 101, its last broker still takes 9 to 12 s to serve again. | `MinorityDetectorTest` |
| As a zone failed, new segments left their copysets for brokers of that zone that had not yet been noticed to be down. | It needs a leader that has a connection to a writer's partners, and none to the next broker of their zone. | A follower that is merely down is no reason to leave a copyset. | `ZoneTest` |
| A new leader took any election that beat its connection's timeout for a handover, and so cut its members' grace short. | It needed the new failure detector's timings, in which a watcher's report can start an election first. | The new leader asks its predecessor (395d438b). | The stories of session timeouts |
| A slow dial to a watcher made a client dial that one's watcher, and so on round the roster. | Simulated dials were quick. It took 400 real brokers that were all warming up. | [Watchers are dialled one at a time](failure-detector.md#what-real-machines-showed-that-the-simulator-had-not), and none for a watcher. | `WatcherTest` |
| A broker that returned after days discarded a copy that might be the last, and the tail of a segment that was sealed empty if another range's records had expired. | Found by review. The stories of such a return had one range, and every other broker up. | A copy is kept unless three complete replicas are up, and a tail until every key's floor has passed it. | `SurplusCopyTest` |
| A forgotten disk discarded the last copy of a segment if its three replicas died within gossip's delay. A last copy that it did keep could not be read. | Found by review. It needs a return after days, and three deaths at that moment. | Three replicas must confirm their copies during the audit, or the holder becomes a replica again. | `SurplusCopyTest` |
| `cluster status` mixed the two sides of a partition: it took the view of a broker in the minority, or of the majority, and added the answers of leaders beyond the partition. It could name all three brokers as down, and two of them as leaders. | The only story of it gave the client a seed on each side. | A minority's view is replaced by that of a leader beyond the partition, and only leaders that the view has as up are counted. | `ClusterProblemsTest.anOperatorWhoseOnlySeedIsCutOffIsShownTheMajoritysSide`, `aVnodeWhoseLeaderIsOnTheOtherSideOfAPartitionIsNotServing` |
| Ten seconds after a cluster began, every broker audited its copies with every vnode. At 1,000 simulated brokers that was up to a million dials in one second, and deliveries stopped. | `keel-lab scale`. The test of 400 brokers publishes no record, so its brokers had no copy to audit. | An empty disk is not audited, and on a large ring each page of the audit waits a random time. | `CopyAuditTimingTest` |
| Setting a retention on a long history queued a replica task for every copy, all in every snapshot. The control loop then took turns of seconds. | No story expired more than a few hundred segments, and `keel-lab age` measured storage alone. | [One task for each topic and replica, and paced proposals](storage-after-a-year.md#a-whole-broker). | `VnodeGrowthTest`, `ExpiryBacklogTest` |
| A range that was merged from two members' keys was served to neither until one had all of it, so a slow handler or a silent member held up the other member's keys for up to 10 s. | The checker excused it for a silent member. `simulate` found it once handlers could be slow: seeds 1520, 2780, 12440 and 16876 at 2b4c0f43. | The range is served to the one member that keeps it, for the keys that it has. The checker's excuse is gone. | `SubscriptionTest`, `GroupsTest` |
| A leader that was cut off stepped down, and then held each request for 750 ms in case a leader appeared. | It fitted within 2 s, until seed 304 at 2b4c0f43 added the next bug to it. | A replica that reaches no other replica refuses at once. | `CutOffLeaderTest` |
| A redirect to the child of a split vnode made a client doubt the parent's leader, and wait 250 ms for a later term, at each retry until it had the new ring. | In the stories, the new ring came before the first retry. Seed 304 had slower links. | Such a redirect leaves the parent's route as it is. | `VnodeSplitTest` |
| Joins to an existing group grew its vnode's state on a full disk, until no topic could be deleted. | It was a known limit. The stories made new groups, whose members left at once. | A group may return to its size, but not grow. | `FullDiskClusterTest` |
| Under overload the producers' windows overshot again and again, which caused refusals and failovers of live writers. | `OverloadTest` found it, and was changed to pass. | [The window grows slowly once responses are slow](overload.md#a-window-that-never-settled). | `OverloadTest` |
| On two cores, `keel consume` did not leave its group when it was interrupted during a blocked write: the write held the common pool's only thread, which its timeout needed. | The tests had never run on two cores. | The write has a thread of its own. | `CommandLineIT.aMemberThatIsStuckInAWriteStillLeavesWhenInterrupted` |
| A drain reported `drained`, and a removal went ahead, while the broker had yet to give a copy's end or its tail awaited the audit. Its disk could hold the only copy of acknowledged records. | The story drained only after the tail was reported. `simulate` met it at seed 843, and its operator was changed to discard the tail. | Unchecked copies and unaudited tails count as segments to go. The simulated operator discards nothing after `drained`. | `OrphanedTailTest` |
| In Python and Node, a commit that failed as unknown with its keys lost returned true when it was retried, though another member might bill those records. | No scenario retried a commit, and a real cluster rarely gives that answer. | The failure is repeated until the next poll. | `test_client.py`, `client.test.js` |
| A request for an orphaned tail was served under any topic's name and up to any end, and a look-up could report any topic's writer. | Review, for access tokens. | The tail must equal the stored one, and a report counts only for the topic named. | `OrphanedTailTest.theyCannotBeReadUnderTheNameOfAnotherTopic`, `AccessRightsTest` |
| One late broker doubled the timeouts of its peers' whole pools, since gossip's connection and Raft's counted as two peers. | The only story made every broker late. | Late peers are counted by address. | `PoolSlownessTest` |
| A record that was committed while an exclusion was awaited got no announcement timer. If the follower was then readmitted and never answered, the record was not delivered until the next produce. | The stories' followers stayed down, or came back healthy. | Every committed position that is not announced gets the timer. | None: [exclusions are gone](bugs/45-offline-range-stops-groups.md) |
| After slow commits, a quiet segment's delivery waited up to 2 s for a follower that was already known to be down. | The stories' commits were quick. | A writer advances when a follower goes down. | `DownFollowerTest` |
| If one copy of a catalog file held another catalog file's contents, its blocks could pass their checksums. The broker then read the wrong rows, and took stored copies for missing. | Review | Each read of a block checks the file's header. | `CatalogFileTest.aCopyThatHoldsAnotherFilesContentsIsNotRead` |
| One address could take every HTTP connection or gRPC call, and clients together every file descriptor. A frame of 16 MiB could decode to millions of objects that no budget counted. | The limits had been made for overload by well-behaved clients. | [Limits on connections and elements](hostile-clients.md). | `ConnectionLimiterTest`, `FrameLimitTest` |
| A wrong length or offset behind a correct checksum stopped a broker with a bare exception, or allocated whatever it claimed. | Damage in tests never had a correct checksum. | [Extents are checked, and the file is named](hostile-clients.md#what-the-fuzzers-found). | `CorpusTest` |

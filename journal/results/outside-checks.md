# Runs of the independent checks

Every run of [the two tools](../../checks/README.md), in the order run, with none discarded. Append to the table.
The runs at 204c6c0b were on a busy machine: 32 cores, with a load of 29 to 62. So were those from 8b68ee79 to be7bd481, whose `outside` runs had `KEEL_JAVA_OPTS=-XX:TieredStopAtLevel=1`.
The runs at 080f8dd4 and 59118f00 had that option too, and a load of 31 to 46.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 204c6c0b | `outside --seconds 240 --brokers 3` | 271301 | 30: scatter 3, term 3; 2 each of isolate, kill, kill_many, wake_alone, wipe; ambush, bridge, clients_cut, flip, lossy, old_disk, one_way, pause, remove_dead, replace, rolling_restart, split_vnode, stutter, swap | 125,642 calls, 197,766 records acknowledged | **Failed.** `remade-but-missing` 33 times (bug 22). `needs-operator-after-disk-loss` once (bug 20 or 21): one record, on a broker that was removed while dead, so it could not be exported |
| 204c6c0b | `outside --seconds 240 --brokers 5` | 271502 | 24: scatter 4, one_way 2, term 2; ambush, clock, drain, flip, flip_live, kill, kill_all, kill_many, minority, pause, relay, rolling_restart, surge, truncate, unlink, wake_alone | 114,698 calls, 222,809 records acknowledged | **Failed.** `remade-but-missing` 61 times (bug 22). `needs-operator-after-disk-loss` once (bug 20 or 21): 9 tails, whose 24 records were all in their topics. Reported only: a minority took 4 writes, the last 1.4 s after its cut, against B7 (bug 83) |
| 204c6c0b | `clients` | 271703 | 15: kill, stop, pause, cut and isolate, each of each broker for 12 s | 397,610 records acknowledged and stored, 51,240 commits | No wrong answer, and exit status 0, since no `--target` was given. **T1 was missed** at pauses and cuts (bugs 78 and 56): Python waited up to 13.5 s, Node 13.2, librdkafka 9.7 and Kafka's producer 13.5, against 2. Java waited 0.8 s, and HTTP 1.2 |
| 8b68ee79 | `outside --seconds 300 --brokers 3 --pace 0.6 --faults …` | 281301 | 28: isolate 5, wipe 3, minority 2, remove 2; ambush, clock, drain, full, kill, kill_all, lose, old_disk, outage, pause, replace, scatter, stutter, swap, tangle, wake_alone | 91,963 calls, 140,430 records acknowledged | None. The longest wait was 0.6 s with a broker away, and 2.2 s after a fault's end |
| 8b68ee79 | `outside --seconds 300 --brokers 5 --pace 0.6 --faults …` | 281502 | 20: 2 each of minority, pause, wipe; ambush, clock, drain, full, kill_all, old_disk, one_way, outage, remove, replace, scatter, stutter, tangle, term | 105,302 calls, 148,668 records acknowledged | None by the rules. Waits: 0.4 s and 4.0 s. Reported only: a minority took 4 writes, the last 1.2 s after its cut (bug 83) |
| 8b68ee79 | `outside --seconds 300 --brokers 7 --zones --pace 0.6 --faults …` | 281703 | 26: kill_many 3; 2 each of minority, one_way, pause, wake_alone, zone; ambush, flap, full, join, kill_all, lose, old_disk, remove, remove_dead, rolling_wipe, tangle, term, truncate | 89,586 calls, 133,110 records acknowledged | **Failed.** `stuck` 12 times, all from one named producer that got `CONFLICT` for good ([bug 123](../bugs/123-late-claim.md)). Otherwise 2.0 s after a fault's end. Reported only: a minority took 6 writes, the last 1.1 s after its cut (bug 83) |
| 8b68ee79 | `clients --target 2` | 281804 | 15: kill, stop, pause, cut and isolate, each of each broker for 12 s | 400,376 records acknowledged and stored, 39,724 commits | **Failed** on T1, with no wrong answer. At a pause and an isolation librdkafka waited 13.1 and 5.0 s, and Kafka's producer 9.6 and 12.8 (bug 78). At a cut librdkafka waited 6.7 s ([bug 125](../bugs/125-node-0-flips.md)). At one stop Kafka's producer waited 2.5 s, which was not traced. All other clients waited at most 1.4 s |
| b1ccd3b3 | `clients --random 32`, with every kind but stop | 281806 | 6: member, reset, isolate, blips, two, pause | Not counted | **No verdict.** A paused broker got a signal that the tool had not sent, and stopped in order. The shell that had started the run ended in that second |
| b1ccd3b3 | `outside --seconds 300 --brokers 3 --pace 0.6 --faults …` | 281305 | 39: 3 each of double, pause, split_vnode; 2 each of bridge, isolate, kill, kill_many, lossy, one_way, scatter, term, truncate; clients_cut, flap, flip, flip_live, minority, relay, rolling_restart, rolling_wipe, stutter, surge, unlink, wake_alone | 85,276 calls, 169,541 records acknowledged | None. Waits: 0.3 s and 5.1 s |
| 8b68ee79 | `outside --seconds 270 --brokers 5 --zones --lost-after 10 --pace 0.6 --faults …` | 281507 | 31: wipe 4, tangle 3; 2 each of ambush, full, isolate, kill, kill_all, kill_many, lose; drain, old_disk, pause, remove, scatter, stutter, swap, term, wake_alone, zone | 86,739 calls, 126,137 records acknowledged | None. Waits: 0.3 s and 5.5 s |
| be7bd481 | `clients --random 32`, with every kind but stop | 281808 | 32 of kill, pause, cut, isolate, two, blips, reset and member | 351,702 records acknowledged and stored, 23,343 commits | No wrong answer; no `--target` was given. With these faults under 3 s apart, one broker's made Java wait up to 1.9 s, Python and Node 2.3, HTTP 3.2, and both Kafka producers 6.5 |
| be7bd481 | `clients --clients rdkafka --faults cut,cut --seconds 8 --target 2`, with librdkafka's debug log | 281809 | 6 cuts | 22,214 records acknowledged and stored | **Failed** on T1, with no wrong answer: librdkafka waited 8.8 s (bug 125) |
| be7bd481 | `outside --seconds 170 --brokers 7 --zones --lost-after 10 --pace 0.6 --faults …` | 281710 | 12: pause 2; ambush, clock, drain, kill, outage, replace, swap, wake_alone, wipe, zone | 73,160 calls, 106,345 records acknowledged | None. Waits: 0.3 s and 1.9 s |
| 080f8dd4 | `outside --seconds 240 --brokers 7 --zones --pace 0.6 --faults …` | 291701 | 23: wake_alone 3, lossy 2, wipe 2; ambush, clock, drain, flap, full, isolate, kill, kill_many, lose, minority, old_disk, outage, remove, replace, scatter, zone | 94,066 calls, 137,924 records acknowledged | None by the rules. Waits: 0.7 s and 1.3 s. Reported only: a minority took 9 writes, the last 1.4 s after its cut (bug 83) |
| 080f8dd4 | `clients` | 291802 | 15: kill, stop, pause, cut and isolate, each of each broker for 12 s | 395,912 records acknowledged and stored, 48,082 commits | No wrong answer, and exit status 0, since no `--target` was given. **T1 was missed.** At a pause and an isolation librdkafka waited 4.2 s each, and Kafka's producer 12.2 and 13.3 (bug 78). At a cut librdkafka waited 10.2 s, which looks like bug 125 but was not traced. All other clients waited at most 1.4 s |
| 59118f00 | `outside --seconds 200 --brokers 3 --pace 0.6 --faults …` | 291303 | 15: bridge 2, minority 2; clock, full, kill, kill_all, old_disk, one_way, pause, remove, replace, wake_alone, wipe | 69,088 calls, 96,139 records acknowledged | None. The longest wait after a fault's end was 6.0 s |
| 59118f00 | `outside --seconds 200 --brokers 5 --zones --pace 0.6 --faults …` | 291504 | 13: bridge 2; drain, kill_all, lose, one_way, outage, pause, replace, scatter, swap, wipe, zone | 61,371 calls, 103,102 records acknowledged | None. Waits: 0.6 s and 5.5 s. The status once took 44.2 s to get clean, with brokers lost after 30 s |

## With the wider tools

From the third row on, the tools have power cuts, twins, slow links, handlers, tokens, restores and revivals, and the brokers had `KEEL_JAVA_OPTS=-XX:TieredStopAtLevel=1`. The machine's load is given for each run's start and end, of 32 cores.
Its kernel has no `netem`, so the slow links are narrow and queued, but not long.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 6c609cc1 | `outside --seconds 240 --brokers 5 --pace 0.6`; load 5, 22 | 310501 | 17: clock, flap, full, join, kill_all, kill_many, lose, lossy, minority, one_way, pause, replace, rolling_restart, swap, tangle, term, wipe | 86,453 calls, 130,949 records acknowledged | None. Waits: 0.6 s and 1.4 s |
| 6c609cc1 | `clients --target 2`; load 22, 49 | 310802 | 15: kill, stop, pause, cut and isolate, each of each broker | 400,637 records, 51,204 commits | **Failed** on T1, with no wrong answer. At a pause and an isolation librdkafka waited 4.3 and 3.4 s, and Kafka's producer 12.2 and 13.2 (bug 78). At a cut librdkafka waited 11.1 s (like bug 125) |
| 6c609cc1 | `outside --seconds 200 --brokers 3 --pace 0.5 --faults …`; load 17, 37 | 310302 | 21: 3 each of blackout, power_cut; 2 each of clone, congested, namesake, pause, slow_link; bridge, failing_disk, minority, same_directory, stutter | 52,793 calls, 75,736 records; 20 disks lost power | None. 2.1 s after a fault's end |
| 6c609cc1 | `clients --target 2 --clients java,python,node`; load 31, 50 | 310803 | 16: cut_member, slow_members, freeze_member and kill_member, of each group | 307,417 records, 129,270 commits | None. Silent members' keys were served again in 8.7 to 10.2 s |
| 6c609cc1 | `clients --secure`, some clients; load 65, 43 | 310804 | 4: revoke, new_token, renew, rotate | 158,341 records, 4,310 hostile requests | **Failed, by the tool's fault**: its probe for TLS 1.2 used 1.3 with the retired token. Reported only: librdkafka waited 9.1 s in the rolling restarts |
| 6c609cc1 | `clients --brokers 5 --vnodes 2`; load 42, 42 | 310805 | 2: restore, two_disks | 66,307 records stored | **Failed.** Both Kafka producers stalled after the restore ([bug 133](../bugs/133-kafka-producer-after-a-restore.md)). Reported only: a Java member waited 9.0 s for a healthy range ([bug 139](../bugs/139-healthy-range-behind-an-offline-one.md)) |
| 6c609cc1 | `clients --secure`; load 47, 35 | 310806 | 6: 2 each of revoke, reset, slow_link | 329,234 records, 6,455 hostile requests | **Failed.** A broker that was cut off served a revoked token 5 times, over 8 s after the revocation (bug 120). Reported only: librdkafka waited 10.4 s at the resets |
| 6c609cc1 | `outside --seconds 180 --brokers 7 --zones --lost-after 10 --pace 0.4 --faults …`; load 40, 52 | 310703 | 13: zone_amid_move 5; 2 each of power_cut, term; clone, kill, pause, scatter | 49,194 calls, 72,978 records | None. 2.0 s after a fault's end |
| 2e3c831e | `clients --brokers 5 --vnodes 2`; load 52, 47 | 310807 | 3: outage, two_disks, restore | 216,056 records stored | **Failed, by the tool's fault**: it revived a topic that had no offline range. Nothing was stored twice. Reported only: a subscriber waited 9.1 s (bug 139) |
| 2e3c831e | `clients --seconds 45 --clients java,python,node`; load 35, 33 | 310808 | 1: slow_link, at 256 kbit/s | 65,918 records | None by the rules of then. Python's members were expelled five times ([bug 147](../bugs/147-python-member-on-a-slowed-link.md)), which is now a breach |
| b0a2fa12 | `outside --seconds 240 --brokers 5 --pace 0.5 --faults …`; load 131, 78 | 310505 | 20: minority 2; ambush, blackout, clone, congested, failing_disk, flap, full, isolate, namesake, old_disk, one_way, power_cut, rolling_wipe, same_directory, slow_link, swap, tangle, wipe | 66,057 calls, 97,287 records | None by the rules. 6.7 s after a fault's end. Reported only: a minority took a write 1.2 s after its cut (bug 83) |
| cf918c06 | `outside --seconds 100 --brokers 3 --pace 0.4 --faults old_ambush --plant`; load 70, 106 | 310306 | 7: old_ambush 4; kill_all, lossy, wake_alone | 21,541 calls, 28,603 records | None. All 46 planted breaches were caught |
| cf918c06 | `clients --secure --target 2`; load 70, 96 | 310810 | 7: revoke, kill, cut, reset, slow_link, new_token, rotate | 437,056 records, 8,618 hostile requests | **Failed.** A Python member was expelled on a slow link (bug 147). The revoked token got nothing |
| cf918c06 | `outside --seconds 200 --brokers 3 --pace 0.5 --faults …`; load 102, 97 | 310307 | 18: lossy 2; ambush, blackout, clone, failing_disk, flap, full, isolate, kill_all, minority, old_ambush, old_disk, pause, power_cut, swap, term, wipe | 47,574 calls, 54,489 records | None. 2.1 s after a fault's end |
| cf918c06 | `clients --brokers 5 --vnodes 2`; load 96, 109 | 310811 | 3: restore, outage, two_disks | 195,400 records stored | None. Reported only: a subscriber waited 9.0 s (like bug 139) |
| cf918c06 | `clients --random 20`; load 94, 83 | 310812 | 20 of kill, cut, isolate, two, blips, reset and member | 315,021 records, 27,179 commits | None; no `--target` was given. librdkafka waited 4.9 s at a kill and 6.5 s at the resets |
| a5e21c15 | `clients --brokers 5`; load 106, 99 | 310813 | 4: 2 each of restore, lost_vnode | 356,606 records stored | **Failed** twice, with no wrong answer. After the recovery the status listed a tail of 29 records, which it had not listed after the restore; the tool now discards such tails. The HTTP producer never got past its resend, as in the next row. Kafka's producers went on after the restores |
| a5e21c15 | `clients --brokers 5`; load 82, 105 | 310814 | 4: 2 each of kill, lost_vnode | 188,580 records stored | **Failed.** The HTTP producer never got past its resend. After a recovery that is told `CONFLICT`, as the guarantees say, and the driver did not know to go on |
| a5e21c15 | `clients --brokers 5`, with that driver mended; load 92, 45 | 310815 | 1: lost_vnode | 71,451 records stored | None. Clients waited up to 24.6 s, of which 13 s were before the command |
| a5e21c15 | `clients --target 2`; load 34, 58 | 310816 | 9: pause, cut and isolate, each of each broker | 237,982 records, 32,189 commits | **Failed** on T1, with no wrong answer. At a pause and an isolation librdkafka waited 3.5 and 4.1 s, and Kafka's producer 3.8 and 3.5 (bug 78). At cuts they waited at most 1.6 s, as did all other clients |

Two runs were meant to fail, to show that the new faults and rules can. `checks/clients/test_history.py` plants a breach of each new rule of the history.

| Commit | Tool and options | Seed | What it showed |
|---|---|---|---|
| 6c609cc1 | `outside --faults blackout`, with `fsync` made to do nothing | 310304 | `stuck` 82 times: after one blackout the cluster never served again |
| 204c6c0b | `clients --faults cut_member,slow_members --clients java,python_group` | 310809 | A subscriber that was cut off began 84 records after their new holder (bug 14), and a slow Python member lost its keys (bug 15) |

## Repeated by a second reader

The options and the load are given as above. In these runs it is a breach if any minority takes a produce, commit or join, however soon after its cut. `outside` had `--pace 0.6`, and `--seconds 240` unless another is given.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| d1f18c64 | `outside --brokers 5`; load 64, 190 | 320001 | 31, of 24 kinds | 69,603 calls, 139,973 records | None. Minorities of two refused all 678 writes that they answered. 5.3 s after a fault's end |
| d1f18c64 | `clients --brokers 5`; load 61, 191 | 320002 | 4: 2 each of restore, lost_vnode | 219,417 records stored | **Failed, by the tool's fault**: all brokers stopped while a new Java reader was catching up, and its poll failed as X11 says. Reported only: Kafka's Java producer fell behind even before the first fault, and waited up to 42 s |
| d1f18c64 | `outside --brokers 7 --zones --faults …`; load 191, 178 | 320003 | 18: 2 each of blackout, power_cut, zone_amid_move; bridge, clone, congested, failing_disk, flap, kill_many, lossy, minority, namesake, old_ambush, same_directory, slow_link | 61,186 calls, 90,791 records; 38 disks lost power | None. 3.1 s after a fault's end |
| d1f18c64 | `clients --secure`; load 190, 174 | 320004 | 6: revoke, kill, cut, reset, slow_link, new_token | 4,851 hostile requests | **Failed**, and broke off: `keel token create` said that no broker answers ([bug 178](../bugs/178-one-pass-for-a-view.md)). The rules for tokens, run afterwards on what it had recorded, found nothing |
| 1adebedd | `clients --brokers 5 --vnodes 2`; load 174, 187 | 320005 | 2: outage, two_disks | 154,781 records stored | **Failed, by the tool's fault**: a new rule forbade the documented `CONFLICT` after a revival. At the loss of the disks no acknowledged record took 2 s to reach a Java member (bug 139) |
| 1adebedd | `clients --target 2`; load 178, 84 | 320006 | 15: kill, stop, pause, cut and isolate, each of each broker | 434,758 records, 29,689 commits | **Failed** on T1, with no wrong answer. Kafka's producer waited 2.4 to 8.0 s at every kind, and librdkafka up to 5.4 s (bug 78, at the pauses and isolations). At one pause, 8 s after another broker's restart, Python and Node waited 3.2 s and HTTP 2.2, which was not traced; the seals took 0.7 s. Java waited at most 1.4 s |
| 1adebedd | `outside --brokers 3`; load 187, 92 | 320007 | 20, of 18 kinds | 59,101 calls, 88,349 records | None. Waits: 0.6 s and 3.9 s |
| 1adebedd | `outside --brokers 7 --zones`; load 84, 104 | 320008 | 25, of 19 kinds | 68,023 calls, 100,573 records | None. Waits: 0.9 s and 6.2 s |
| 1adebedd | `clients --target 2`; load 92, 146 | 320009 | 16: cut_member, slow_members, freeze_member and kill_member, of each group | 656,640 records, 49,856 commits | None. Silent members' keys were served again in 9.0 to 11.0 s |
| 837dade2 | `clients --secure`; load 104, 161 | 320013 | None had begun | Not counted | **Failed**, and broke off: a new Java reader was told that no broker answers (bug 178) |
| 837dade2 | `outside --seconds 80 --brokers 3 --faults snapshot_ambush`; load 161, 121 | 320011 | 1 | 35,155 calls, 44,120 records | **Failed**, on 15 rules. **33 acknowledged records were lost, 418 were covered twice, and generations fell** ([bug 109](../bugs/109-rollback-without-a-witness.md)). The sound broker then crashed at both of its starts ([bug 180](../bugs/180-witness-of-a-rollback-crashes.md)) |
| 837dade2 | `clients --random 20`; load 146, 44 | 320010 | 20 of kill, pause, cut, isolate, two, blips, reset and member | 246,772 records, 28,630 commits | None; no `--target` was given. With faults under 3 s apart, one broker's made Kafka's producers wait up to 6.3 s, and the others 2.6 |
| 837dade2 | `outside --seconds 100 --brokers 5 --delay 5 --faults …`, so round trips of 20 ms; load 121, 48 | 320012 | 11: 2 each of pause, wipe; bridge, isolate, kill, kill_all, minority, one_way, slow_link | 22,091 calls, 33,685 records | None. Waits: 1.0 s and 2.5 s |
| 73ec8f1c | `clients --brokers 5`; load 44, 66 | 320014 | 2: restore, lost_vnode | 120,171 records stored | None |
| 73ec8f1c | `clients --secure`, after the fix of bug 178; load 48, 46 | 320015 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 365,749 records, 9,318 hostile requests | **Failed**: 22 times, a broker that was cut off answered `/metrics` with status 200 to a token that was revoked or lacked the right. Since a11cb972 a minority answers with one constant line, and the probe saw only the status |
| 73ec8f1c | `clients --secure`, with exactly that line taken for a refusal; load 39, 26 | 320016 | 2: revoke, cut | 116,489 records, 3,303 hostile requests | None |

The tail of seed 310813 fits [bug 175](../bugs/175-cleared-tail-after-a-recovery.md), so a tail that a recovery lists is a breach again.

## At 4b158c97

The same options, by a third reader. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 4b158c97 | `outside --brokers 5`; load 7, 100 | 330001 | 14, of 14 kinds | 67,564 calls, 149,163 records | None. Waits: 0.6 s and 4.3 s |
| 4b158c97 | `outside --brokers 7 --zones`; load 7, 95 | 330002 | 25, of 20 kinds | 80,096 calls, 115,492 records | None. Waits: 0.2 s and 2.1 s |
| 4b158c97 | `clients --target 2`; load 7, 73 | 330003 | 15: kill, stop, pause, cut and isolate, each of each broker | 428,488 records, 36,651 commits | **Failed** on T1, with no wrong answer. At pauses and isolations librdkafka waited 7.6 and 4.2 s, and Kafka's producer 7.7 and 3.4 (bug 78). **Other misses, not traced:** at stops, Kafka's producer 4.1, librdkafka 2.2 and Python's group 2.1; at a cut, Kafka's producer 2.5. Java waited at most 1.4, HTTP 1.8 and Node 2.0 |
| 4b158c97 | `clients --brokers 5`; load 7, 95 | 330004 | 4: 2 each of restore, lost_vnode | 283,493 records stored | None. Reported only: at restores Kafka's producer waited 35.1 s, librdkafka 31.2 and other producers 14.4; at lost vnodes, up to 25.8 |

## At 1ba2d6ed

By a fourth reader, two or three runs at a time on twelve busy cores, with the same options. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 1ba2d6ed | `outside --brokers 3`; load 5, 91 | 340001 | 18, of 16 kinds | 68,699 calls, 102,815 records | None |
| 1ba2d6ed | `outside --brokers 5`; load 5, 97 | 340002 | 23, of 21 kinds | 84,640 calls, 123,327 records | None |
| 1ba2d6ed | `outside --brokers 7 --zones`; load 91, 132 | 340003 | 23, of 19 kinds | 64,726 calls, 97,322 records | None |
| 1ba2d6ed | `clients --target 2`; load 97, 78 | 340004 | 15: kill, stop, pause, cut and isolate, each of each broker | 441,152 records, 22,058 commits | **Failed** on T1, 20 times, with no wrong answer. At pauses and isolations librdkafka waited 7.8 and 3.9 s, and Kafka's producer 10.1 and 7.9 (bug 78). **Other misses, not traced:** Kafka's producer 13.3 at a kill, 11.9 at a stop and 5.0 at a cut; librdkafka up to 5.7; Python's group 4.0; HTTP 2.8; Node 2.7. Java waited at most 1.6 |
| 1ba2d6ed | `outside --seconds 80 --brokers 3 --faults snapshot_ambush`; load 132, 134 | 340005 | 3: snapshot_ambush 2; term | 72,371 calls, 97,051 records | **Failed**, on 15 rules. **1,143 acknowledged records were lost, 32 were covered twice, and committed cursors moved back** ([bug 109](../bugs/109-rollback-without-a-witness.md)). A broker crashed three times ([bug 180](../bugs/180-witness-of-a-rollback-crashes.md)) |
| 1ba2d6ed | `clients --brokers 5`; load 78, 115 | 340006 | 4: 2 each of restore, lost_vnode | 327,600 records stored | **Failed**, with no wrong answer. In the second restore the HTTP driver used up its 200 tries, of at most a second each, and stopped. All brokers were stopped twice in those 31 s. In the 13 s between, the Java producer's first answer took over 10 s, which was not traced |
| 1ba2d6ed | `outside --brokers 5 --faults …`; load 134, 133 | 340007 | 12: pause 2; blackout, clock, full, kill_all, minority, outage, scatter, split_vnode, surge, wake_alone | 60,914 calls, 136,310 records | None. Waits: 1.4 s and 2.3 s |
| 1ba2d6ed | `clients --secure`; load 133, 110 | 340009 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 592,861 records, 10,543 hostile requests | None |
| 1ba2d6ed | `clients --brokers 5 --vnodes 2`; load 115, 99 | 340008 | 2: outage, two_disks | 180,167 records stored | None |
| 1ba2d6ed | `clients --target 2`; load 99, 68 | 340010 | 16: cut_member, slow_members, freeze_member and kill_member, of each group | 654,052 records, 60,388 commits | None. Silent members' keys were served again in 8.9 to 11.1 s |
| 1ba2d6ed | `outside --seconds 200 --brokers 3 --faults …`; load 110, 87 | 340011 | 23: kill 3; 2 each of full, kill_many; clone, congested, double, failing_disk, flip, flip_live, lossy, minority, namesake, old_disk, pause, relay, scatter, stutter, truncate, unlink | 64,064 calls, 89,037 records | None |
| 1ba2d6ed | `clients --random 20`; load 70, 126 | 340012 | 20 of kill, pause, cut, isolate, two, blips, reset and member | 227,603 records, 20,825 commits | None; no `--target` was given. At one broker's fault Kafka's producer waited up to 10.8 s, librdkafka 4.2, and the others 3.6 |
| 1ba2d6ed | `outside --seconds 180 --brokers 7 --faults …`; load 85, 118 | 340013 | 16: kill 4; bridge, flap, full, kill_all, kill_many, lose, old_ambush, one_way, remove_dead, replace, tangle, wipe | 61,277 calls, 89,644 records | None |

## At 130dd45c

With clients that know `POSSIBLE_GAP`, and the rules for it. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 130dd45c | `clients --brokers 5 --vnodes 2`; load 44, 98 | 350001 | 2: outage, two_disks | 141,819 records stored, 15 possible gaps told | None |
| 130dd45c | `clients --brokers 5`; load 100, 122 | 350002 | 4: 2 each of restore, lost_vnode | 250,331 records stored, 12 possible gaps told | None |
| 130dd45c | `outside --seconds 40 --brokers 3 --faults kill,wipe --plant`; load 60, 202 | 350003 | 5 | 16,965 calls, 22,540 records | None. All 48 planted breaches were caught |
| 130dd45c | `clients --turns 4`; load 58, 152 | 350004 | 12: leave, kill_member and freeze_member, of each group | 288,682 records, 7,309 commits | None; no `--target` was given. **Not traced:** silent members' keys were served again after up to 14.3 s, where the target is 12 |

## At 96432109

By a fifth reader, three runs at a time on eighteen busy cores, with the same options. Each was run once. 360010 and 360014 were added to trace the misses of 360001, which stand.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 96432109 | `clients --target 2`; load 32, 175 | 360001 | 15: kill, stop, pause, cut and isolate, each of each broker | 422,494 records, 28,729 commits | **Failed** on T1, 12 times, with no wrong answer. At pauses and isolations librdkafka waited 7.6 and 4.2 s, and Kafka's producer 4.8 and 3.8 (bug 78). **Other misses, partly traced below:** Kafka's producer 3.4 at a stop, 2.9 at a cut and 2.2 at a kill; librdkafka 2.2 and 2.1; HTTP 2.3; Python's group 2.3; Node's 2.2. Java waited at most 1.3 |
| 96432109 | `outside --brokers 3`; load 32, 194 | 360002 | 23, of 16 kinds | 80,191 calls, 112,497 records | None. Waits: 0.9 s and 2.9 s |
| 96432109 | `outside --brokers 5`; load 32, 195 | 360003 | 24, of 22 kinds | 70,142 calls, 103,427 records | None. 6.4 s after a fault's end |
| 96432109 | `outside --brokers 7 --zones`; load 175, 140 | 360004 | 18, of 16 kinds | 70,118 calls, 101,573 records | None. Waits: 0.7 s and 3.1 s |
| 96432109 | `outside --brokers 11 --faults …`; load 194, 132 | 360005 | 25: pause 4, kill_many 3; 2 each of lose, minority, scatter, wake_alone, wipe; bridge, flap, isolate, kill, lossy, one_way, slow_link, surge | 56,154 calls, 128,731 records | None. Waits: 0.7 s and 2.9 s |
| 96432109 | `clients --brokers 5`; load 195, 132 | 360006 | 4: 2 each of restore, lost_vnode | 321,350 records acknowledged, 281,907 stored, 25 possible gaps told | None. Reported only: Kafka's producer fell up to 99 s behind, and after one recovery librdkafka was told *unknown* for 5,458 records |
| 96432109 | `clients --brokers 5 --vnodes 2`; load 140, 158 | 360007 | 2: outage, two_disks | 142,803 records acknowledged, 144,869 stored, 17 possible gaps told | None |
| 96432109 | `outside --seconds 200 --brokers 3 --faults …`; load 132, 148 | 360008 | 13: blackout, bridge, clock, full, kill, minority, old_ambush, one_way, scatter, slow_link, snapshot_ambush, surge, term | 45,423 calls, 104,528 records | None. 3.6 s after a fault's end |
| 96432109 | `clients --secure`; load 132, 131 | 360009 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 559,067 records, 9,811 hostile requests | None. Reported only: Kafka's producer waited 15.3 s in the rolling restart |
| 96432109 | `clients --target 2 --clients kafka,rdkafka,http`; load 158, 119 | 360010 | 9: stop, cut and pause, each of each broker | 124,713 records | **Failed** on T1, 5 times, with no wrong answer. At pauses librdkafka waited 4.1 s, and Kafka's producer 3.2 (bug 78). At one cut they waited 3.5 and 3.7, and HTTP 2.2. At stops, at most 0.9 |
| 96432109 | `clients --target 2`; load 148, 133 | 360011 | 4: cut_member, slow_members, freeze_member and kill_member, of Python's group | 174,440 records, 10,400 commits | None. Silent members' keys were served again in 10.4 to 10.8 s |
| 96432109 | `outside --seconds 170 --brokers 5 --faults …`; load 131, 54 | 360012 | 19: 2 each of kill_many, old_disk, term; clients_cut, congested, drain, flap, flip_live, namesake, pause, power_cut, swap, tangle, truncate, unlink, wake_alone | 53,635 calls, 77,025 records | None. 4.0 s after a fault's end |
| 96432109 | `clients --random 10`; load 117, 88 | 360013 | 10 of kill, pause, cut, isolate, two, blips and member | 153,221 records, 8,260 commits | No wrong answer; no `--target` was given. **T1 was missed** at two cuts that came soon after a heal: Java waited 2.3 s, and the other producers 2.4 to 3.3. Kafka's producers waited up to 5.8 at a pause, and Java's 14.6 at an isolation, which it entered far behind |
| 96432109 | `clients --target 2 --clients kafka,rdkafka,http`; load 123, 77 | 360014 | 3 cuts of one broker, with no restart before | 43,639 records | None. The longest wait was 1.6 s |

What the logs say of the misses:

- **A cut soon after a heal is Keel's doing.** The broker was suspected after about 2.2 s, and not 0.45, as [doubled timeouts](../../docs/failure-detection.md#a-congested-network) would have it (W8). In two runs of a script with only the Java producer,
  all six cuts that came 1 or 2.3 s after a heal stalled it for 2.1 to 2.4 s. The ten others stalled it for 0.6 to 0.9 s.
- **In 360001 the machine was short of cores.** Around four of the misses, the brokers' busy threads ran for about 0.1 s of each second, and waited about 0.5 s for a core. No fsync of a probe took over 16 ms.
  With no fault, HTTP and Kafka's producers already waited 0.2 s for an answer. HTTP's 2.3 s were its own timeout of 1 s at the frozen broker, a retry of 0.8 s, and the batch behind that.
- **The worst of the Kafka producers' other misses, 3.4 and 3.7 s, have both causes.** The failovers were quick: at the cut, the segments were sealed after 0.6 s, and the producers were dropped after 1.0 s.
  Both times they moved to a broker that had just restarted, and were first answered there together, about 2 s later. Its listener's thread ran for 0.3 s and waited as long. On a fresh cluster on the same cores,
  two listeners' first records took 0.5 and 0.8 s, against 0.1 later, and the first metadata 0.4 s. About a second is not accounted for.
- **Kafka's Java producer then catches up slowly.** Its driver has batches of 2 KiB, so it needs about 20 a second, and a listener stores them one by one once they take over 20 ms. That fits its backlogs in 360006 and 360013.
  [Tested apart](kafka-listener/backlog.txt), with slow flushes, a backlog did not lower its throughput: it kept up with 54 records a second, and stored 44 to 59 when far behind. At 35 it made up an outage of 10 s in 45 s, and nothing failed. So it catches up with whatever it has to spare.

## At e1d4b1fd

By a sixth reader, three runs at a time on 32 shared cores, with the same options. Each was run once. 370007 was added to trace the misses of 370001, which stand.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| e1d4b1fd | `clients --target 2`; load 16, 55 | 370001 | 15: kill, stop, pause, cut and isolate, each of each broker | 417,325 records, 30,320 commits | **Failed** on T1, 22 times, with no wrong answer. At pauses and isolations librdkafka waited 7.1 and 4.1 s, and Kafka's producer 6.4 and 3.6 (bug 78). **Other misses, not traced:** at kills, Kafka's producer 21.0, librdkafka 6.6, HTTP 6.1, Node 5.4, Python 5.2, Java 2.5 and groups up to 3.9; at stops, Kafka's producer 13.0 and librdkafka 2.1; at cuts, those two 4.2 and 2.6, and groups 2.4; at pauses, Python and Node up to 2.1 |
| e1d4b1fd | `clients --secure`; load 16, 55 | 370002 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 459,296 records, 8,424 hostile requests | None; no `--target` was given. **T1 was missed** at the cut: Kafka's producer waited 3.8 s, and HTTP 2.5 |
| e1d4b1fd | `outside --brokers 7 --zones`; load 16, 89 | 370003 | 28, of 21 kinds | 63,562 calls, 94,388 records | None. Waits: 0.7 s and 1.9 s |
| e1d4b1fd | `clients --brokers 5`; load 89, 80 | 370004 | 4: 2 each of restore, lost_vnode | 254,250 records acknowledged, 218,701 stored, 24 possible gaps told | None. Reported only: producers waited up to 11.6 s at restores, and 25.7 at lost vnodes |
| e1d4b1fd | `outside --brokers 5`; load 55, 38 | 370005 | 26, of 22 kinds | 81,583 calls, 121,082 records | None. 1.4 s after a fault's end |
| e1d4b1fd | `outside --brokers 3`; load 55, 42 | 370006 | 20, of 18 kinds | 69,687 calls, 104,233 records | None by the rules. **T2 was missed, and not traced:** a call waited 5.9 s when the broker returned from an outage, where the target is 5. With a broker away, 0.9 s |
| e1d4b1fd | `clients --target 2`; load 29, 31 | 370007 | 3: kill, of each broker | 90,822 records, 16,394 commits | None. The longest wait was 0.7 s |

The reader's own builds and tests ran on the same cores during the kills and first stops of 370001. That fits the short waits of 370007, but the logs were not kept, so it is not shown to be the cause.

Beside these runs, two scripts for [bug 234](../bugs/234-revocation-beside-a-starting-peer.md) passed, once each. A third showed what [195](../bugs/195-tokens-from-before-a-restore.md) foresees by reading.
After a restore, one broker was started on its directory from before it. **A new token that had the id of one revoked since the backup was then listed, but refused by all three brokers.**
That showed in one run of five, and in neither of two that started the broker ten times. Before the fix of 234 it showed in none of five.

## At b8602bc2

By a seventh reader, with the same options. 380001 ran alone on eight cores, which were three quarters busy; the others ran two at a time there, without the JVM's second compiler. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| b8602bc2 | `clients --target 2`; load 8, 46 | 380001 | 15: kill, stop, pause, cut and isolate, each of each broker | 413,963 records, 74,150 commits | **Failed** on T1, 5 times, with no wrong answer. At pauses and isolations librdkafka waited 7.0 s (bug 258) and 3.8, and Kafka's producer 3.8 and 3.3 (bug 78). Python waited 2.1 at a pause (bug 250). At kills, stops and cuts all waited at most 1.7 |
| b8602bc2 | `outside --brokers 3`; load 46, 54 | 380002 | 18, of 17 kinds | 89,101 calls, 127,822 records | None. Waits: 0.3 s and 2.2 s |
| b8602bc2 | `outside --brokers 5`; load 54, 47 | 380003 | 17, of 16 kinds | 68,149 calls, 97,414 records | None. Waits: 0.8 s and 4.2 s |
| b8602bc2 | `outside --brokers 7 --zones`; load 47, 66 | 380004 | 13, of 13 kinds | 79,734 calls, 116,883 records | None. Waits: 0.3 s and 3.2 s |
| b8602bc2 | `outside --seconds 80 --brokers 3 --faults snapshot_ambush`; load 66, 40 | 380005 | 6: snapshot_ambush 3; bridge, pause, term | 14,074 calls, 20,837 records | None. 4.1 s after a fault's end |
| b8602bc2 | `clients --brokers 5 --vnodes 2`; load 40, 40 | 380006 | 2: outage, two_disks | 145,620 records acknowledged, 146,939 stored, 16 possible gaps told | None |
| b8602bc2 | `clients --random 20`; load 40, 48 | 380007 | 20 of kill, pause, cut, isolate, two, blips, reset and member | 230,961 records, 30,980 commits | No wrong answer; no `--target` was given. **T1 was missed**: at pauses and isolations Kafka's producers waited up to 5.3 s (like bug 78), and HTTP 2.2 at a pause 2 s after a waking (like bug 232). Those were not traced further |
| b8602bc2 | `clients --target 2`; load 48, 35 | 380008 | 16: cut_member, slow_members, freeze_member and kill_member, of each group | 649,288 records, 76,004 commits | None. Silent members' keys were served again in 8.7 to 10.7 s |
| b8602bc2 | `clients --brokers 5`; load 36, 53 | 380009 | 4: 2 each of restore, lost_vnode | 338,600 records acknowledged, 307,015 stored, 13 possible gaps told | None. Reported only: Kafka's producer waited up to 75 s, and other producers 34 |
| b8602bc2 | `outside --seconds 180 --brokers 5 --faults …`; load 41, 71 | 380010 | 19: 2 each of ambush, minority, scatter; clients_cut, congested, flap, isolate, kill_many, lossy, one_way, pause, relay, split_vnode, surge, unlink, wake_alone | 43,124 calls, 107,040 records | None. 2.3 s after a fault's end |
| b8602bc2 | `clients --secure`; load 53, 50 | 380011 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 521,870 records, 11,487 hostile requests | None. Reported only, and not traced: Kafka's producer waited 13.6 s at the revocation |

The two misses of 380001 that a single timeout does not explain both came at the first pause after the restarts. A script that traces the clients repeated that six times:

- **A restarted broker's gateway is cold (bug 250).** Python waited 2.0 to 2.9 s, and 1.1 to 1.4 once the others had served. Its race for a broker lasted longer, and its first produce there took up to a second.
- **librdkafka waits out two timeouts (bug 258).** With no open connection to another listener, it skips its request for metadata and dials the frozen one again. It waited 7.2 and 8.1 s, and with the documented timeouts 2.3, 2.9, 3.6 and over 9.

Other scripts struck one broker under a checked HTTP load, in seven runs on three or five brokers. No record was lost, reordered or covered twice.

- **A link that drops only large packets stalled topics for up to all of its 40 s** (bug 249), at each of five faults.
- **A blocked standard error stalled three topics of eight for as long as it lasted** (bug 260), in three tries of four. In the fourth that broker had nothing to log.
- Losing 30% or 60% of a broker's packets caused waits of up to 7.7 s, which were not traced. A broker that could open no more files stopped, and the others went on.
- A frozen or full volume, connections in one direction only, a kill after a follower's long absence, and faults beside 4,000 idle topics each cost under 2 s.

Two runs (380101 and 380102) wrote 1.9 GiB in records of all sizes, with retention, deletions and a fast scrub, through 27 power cuts, kills, pauses and wipes. Every read was right, and no damage was reported.

## At d02c9d04

By an eighth reader, with the same options. 390001 ran alone on eight cores, which were about three quarters busy; the others ran two at a time there, without the JVM's second compiler. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| d02c9d04 | `clients --target 2`; load 28, 41 | 390001 | 15: kill, stop, pause, cut and isolate, each of each broker | 414,429 records, 71,429 commits | **Failed** on T1, 4 times, with no wrong answer. At pauses and isolations librdkafka waited 6.3 and 3.8 s, and Kafka's producer 3.5 and 3.4 (bug 78). All other clients waited at most 1.4, and at kills, stops and cuts all waited at most 1.5 |
| d02c9d04 | `outside --brokers 3 --faults …`; load 41, 35 | 390002 | 17: pause 3, scatter 2; ambush, full, kill, kill_all, old_ambush, old_disk, power_cut, snapshot_ambush, split_vnode, stutter, wake_alone, wipe | 48,701 calls, 67,069 records | None. Waits: 0.6 s and 4.7 s |
| d02c9d04 | `clients --secure`; load 41, 43 | 390003 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 501,008 records, 10,542 hostile requests | No wrong answer; no `--target` was given. **T1 was missed** at the revocation's cut: Kafka's producer waited 12.0 s, and other clients up to 4.5. In the rolling restarts they waited 12.0 and 3.9 |
| d02c9d04 | `outside --brokers 5`; load 35, 82 | 390004 | 25, of 21 kinds | 66,618 calls, 103,534 records | None. Waits: 0.8 s and 2.0 s |
| d02c9d04 | `clients --brokers 5`; load 43, 55 | 390005 | 4: 2 each of restore, lost_vnode | 340,623 records acknowledged, 306,476 stored, 21 possible gaps told | None. Reported only, and not traced: Kafka's producer fell up to 110 s behind, and other producers waited up to 42 |
| d02c9d04 | `outside --brokers 7 --zones`; load 82, 82 | 390006 | 19, of 15 kinds | 59,583 calls, 91,922 records | None. Waits: 0.7 s and 5.8 s, after a swap of addresses |
| d02c9d04 | `clients --target 2 --turns 2`; load 55, 75 | 390007 | 8: cut_member, slow_members, freeze_member and kill_member, of Python's and Node's groups | 327,582 records, 30,439 commits | None. Silent members' keys were served again in 9.4 to 11.2 s. Reported only, and not traced: at a member's cut, Python's group waited up to 12.7 s, and Kafka's producer 7.2 |
| d02c9d04 | `clients --brokers 5 --vnodes 2`; load 82, 70 | 390008 | 2: outage, two_disks | 156,270 records acknowledged, 157,637 stored, 8 possible gaps told | None |

What the logs say of the misses:

- **In 390001 each was a Kafka producer's own timeout of 3 s.** At those four faults the segments were sealed within 0.8 s. The producers then had no answer for 3.1 to 3.8 s, and librdkafka once for 6.2.
  That came at the first pause after the restarts, and fits the two timeouts of [bug 258](../bugs/258-librdkafka-waits-twice.md); librdkafka's debug log was off. Python waited 1.2 s, against 2.1 before the fix of bug 250.
- **In 390003 the cores were 93% to 98% busy around the cut**, since the revocation starts nine more clients. Kafka's producer was 6.5 s behind before the cut, had no answer for 2.6 s, and caught up 14 s after the cut.
  The broker's segments were sealed within a second. In the rolling restarts it also fell behind by degrees, with no gap over 1.4 s. No run on idle cores was made, so the load is not shown to be the cause.

## At a160b53a and 253afafe

By a ninth reader, with the same options. They ran two at a time on eight cores, which were about 85% busy when sampled, without the JVM's second compiler. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| a160b53a | `clients --brokers 5`; load 76, 105 | 400001 | 4: 2 each of restore, lost_vnode | 333,676 records acknowledged, 287,451 stored, 24 possible gaps told | None. Reported only, and not traced: Kafka's producer waited up to 39 s, and other producers 27 |
| a160b53a | `outside --brokers 5 --zones --faults …`; load 76, 110 | 400002 | 23: 2 each of drain, split_vnode, tangle, term, zone; ambush, blackout, bridge, flap, isolate, kill, kill_all, kill_many, lossy, old_disk, pause, wake_alone, zone_amid_move | 60,991 calls, 83,750 records | None. Waits: 0.4 s and 2.9 s |
| a160b53a | `outside --brokers 3`; load 105, 94 | 400003 | 23, of 20 kinds | 62,172 calls, 133,618 records | None. Waits: 0.8 s and 3.2 s |
| a160b53a | `clients --random 20`; load 110, 152 | 400004 | 20 of kill, pause, cut, isolate, two, blips, reset and member | 249,197 records, 15,579 commits | No wrong answer; no `--target` was given. **T1 was missed, and not traced:** Kafka's producer waited 8.8 s at cuts, 3.8 at kills and 3.4 at pauses. At cuts groups waited up to 3.4, librdkafka 2.2 and Python 2.1; at pauses, HTTP 2.2. At resets of connections Kafka's producer waited 7.1, and other clients up to 4.0 |
| 253afafe | `clients --brokers 5`; load 105, 150 | 400005 | 1: lost_vnode | 82,382 records acknowledged, 82,481 stored, 12 possible gaps told | None. Reported only: producers waited up to 29 s |
| 253afafe | `clients --brokers 5`; load 108, 150 | 400006 | 1: restore | 99,081 records acknowledged, 81,083 stored | None. Reported only: Kafka's producer waited 19 s, and other producers up to 13 |

The changes to recovery for bugs 275, 277 and 284 came after a160b53a, so only the last two runs had them. Neither made a second recovery, or one after a restore.
None of the six had TLS and tokens, `two_disks`, or `--target`.

## At 36ada87a and bc857594

By a tenth reader, with the same options. The runs with `--target` had seven cores alone. The others ran two or three at a time there, without the JVM's second compiler, and kept them about 98% busy.
500007, 500008 and 500010 had `--pace 0.4 --calm 0.1`. Each was run once, and every kind of fault of `outside` came. The last two were added to trace the waits of the others, which stand.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 36ada87a | `clients --target 2`; load 7, 59 | 500001 | 15: kill, stop, pause, cut and isolate, each of each broker | 423,137 records, 66,644 commits | **Failed** on T1, 14 times, with no wrong answer. At pauses and the first isolation librdkafka waited up to 7.0 s and Kafka's producer 3.8 (bug 78). Between the other two isolations the machine itself stalled, and clients waited up to 18 s. Otherwise at most 1.4 |
| 36ada87a | `clients --target 2`; load 59, 137 | 500002 | 16: cut_member, slow_members, freeze_member and kill_member, of each group | 652,477 records, 103,353 commits | None. Silent members' keys were served again in 8.8 to 10.6 s |
| 36ada87a | `outside --brokers 7 --zones`; load 137, 116 | 500003 | 14, of 14 kinds | 35,557 calls, 88,231 records | None by the rules. **T1 was missed**: 2.3 s at a term. 4.4 s after a fault's end |
| 36ada87a | `outside --brokers 5`; load 137, 100 | 500004 | 9, of 9 kinds | 38,672 calls, 58,150 records | None by the rules. **T1 was missed**: 2.2 s at an isolation. 9.7 s after a fault's end |
| 36ada87a | `outside --brokers 3`; load 116, 103 | 500005 | 15, of 14 kinds | 38,299 calls, 53,587 records | None. 5.6 s after a fault's end. Not traced: a retention of 5 s once took 44 |
| 36ada87a | `clients --secure`; load 95, 81 | 500006 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 1,093,334 records, 10,670 hostile requests | No wrong answer; no `--target` was given. Producers fell up to 249 s behind, and Kafka's gave up on 70,286 records. At the kill and the cut it was still 29 and 13 s behind, and the others waited at most 1.6 |
| bc857594 | `outside --seconds 305 --brokers 5 --zones --faults …`; load 88, 119 | 500007 | 21, of 19 kinds | 43,870 calls, 59,599 records | **Failed.** `false-expiry` once: a reader was told `POSSIBLE_GAP` while its topic was deleted (bug 309). Waits: 0.9 s and 5.9 s |
| bc857594 | `outside --seconds 330 --brokers 3 --faults …`; load 88, 102 | 500008 | 20, of 17 kinds | 47,427 calls, 66,220 records | None by the rules. **T1 and T2 were missed** in the rolling restart: 3.6 and 6.0 s |
| bc857594 | `clients --random 20`; load 119, 78 | 500009 | 20 of kill, pause, cut, isolate, two, blips, reset and member | 317,608 records, 8,583 commits | No wrong answer; no `--target` was given. **T1 and T3 were missed, and not traced singly:** Kafka's producer fell 83 s behind, others waited up to 10.2 at one broker's fault, and a silent member's keys took 12.3 |
| bc857594 | `outside --seconds 55 --brokers 3 --faults namesake`; load 102, 118 | 500010 | 5: namesake | 15,793 calls, 22,555 records | None. 3.8 s after a fault's end |
| bc857594 | `clients --brokers 5`; load 118, 57 | 500011 | 4: 2 each of restore, lost_vnode | 374,927 records acknowledged, 342,896 stored, 13 possible gaps told | None. Reported only, and not traced: Kafka's producer waited up to 74 s, and other producers 54 |
| bc857594 | `clients --brokers 5 --vnodes 2`; load 78, 67 | 500012 | 2: outage, two_disks | 165,635 records acknowledged, 170,800 stored, 14 possible gaps told | None |
| bc857594 | `clients --secure --target 2`, with two more faults; load 49, 48 | 500013 | 1: isolate | Not counted | **No verdict**, by a mistake in the script that added them. Kafka's producer waited 3.4 s (bug 78) |
| bc857594 | the same, mended; load 44, 64 | 500014 | 6: isolate, two, cut, rotate; two isolations in a row, with and without a pause of all brokers for 5 s between | 381,205 records, 7,224 hostile requests | **Failed** on T1 once, with no wrong answer: Kafka's producer waited 3.8 s at the isolation (bug 78), and 2.9 in the rolling restarts. The others waited at most 2.0 s, or 1.5 beyond the pause of all; after the pause of two, librdkafka waited 3.6 |

What the logs say:

- **Bug 309.** A partial cut had a range's writer taken for lost while a follower was dead. The deletion revived that range first, and a waiting read saw the revival's gap. A script showed it to 36 readers of 36, and to none of 36 on sound topics.
- **The Kafka producers in 500001** had no answer for their own timeout of 3 s, while the pauses' segments were sealed within 0.7 s. Before its wait of 7.0 s librdkafka had only the frozen listener's connection, and dialled it again ([258](../bugs/258-librdkafka-waits-twice.md)).
- **The machine's stall in 500001** stopped the clients too, for 4.8 s, and the wall clock then stepped by 78 s. Brokers found their disks slow, and one seal took 3.6 s. The same faults around a pause, in 500014, cost at most 1.6 s more than the pause.
- **In 500008 each restarted broker fell silent for about 3 s**, just after it had joined. Thread dumps of another restart showed the control loop replaying Raft logs then. In 500001, with cores to spare, such a silence lasted 0.6 s at most.
- **In 500003 and 500004** some calls took 7 s and more just before the fault. In the first, five vnodes elected their leader again while the stopped broker started; why is not known. In the second, two brokers took 2.3 s to suspect the isolated one, soon after all had restarted.
- **The waits of 500006 and 500009 fit the lack of cores**: the rolling restarts that cost 249 s there cost 2.9 in 500014. The revocation and the random faults were not repeated alone.

## At d5cb66c1

By an eleventh reader, with the same options: only part of the set, two at a time on seven shared cores, without the JVM's second compiler. The cores were 93% to 98% busy, but for the later part of 510005, which ran alone.
Each was run once. 510006 was added because 510001 ended before its record was judged; that failure stands.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| d5cb66c1 | `clients --brokers 5`; load 27, 150 | 510001 | 4: 2 each of restore, lost_vnode | Not counted | **Failed.** After the last recovery an empty broker crashed as it started ([bug 331](../bugs/331-stall-during-start-crashes-the-broker.md)). So the records have no verdict |
| d5cb66c1 | `outside --brokers 3`; load 27, 115 | 510002 | 17, of 14 kinds | 48,243 calls, 67,493 records | None. Waits: 0.7 s and 4.4 s |
| d5cb66c1 | `outside --brokers 7 --zones`; load 115, 109 | 510003 | 18, of 17 kinds | 54,339 calls, 76,966 records | None by the rules. **T1 was missed** in the rolling restart: 2.1 s. 4.3 s at a return |
| d5cb66c1 | `outside --brokers 5`; load 150, 129 | 510004 | 15, of 14 kinds | 35,360 calls, 46,235 records | None by the rules. **T1 was missed**: 3.8 s at a lose. 7.7 s after a fault's end |
| d5cb66c1 | `clients --secure`; load 129, 70 | 510005 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 569,421 records, 10,916 hostile requests | No wrong answer; no `--target` was given. At the kill and the cut all waited at most 1.4 s. **T1 was missed** at the revocation: Kafka's producer waited 16.7 s, other producers up to 9.5, and handlers 23.4. Kafka's producer also waited 2.6 at the new token and 3.1 in the rolling restarts |
| d5cb66c1 | `clients --brokers 5`; load 117, 91 | 510006 | 2: restore, lost_vnode | 228,637 records acknowledged, 198,412 stored, 14 possible gaps told | None. Reported only, and not traced: Kafka's producer waited up to 87 s, and other producers 31 |

What the logs say:

- **Bug 331.** A script that pauses a starting broker five times repeated it in three starts of four, and in neither of two that were paused later. At 363b58fe, with the fix, it showed in none of six.
- **In 510003** two produces waited while a broker handed over. Their range was sealed 2.1 s after the signal, and then split; each step took 0.3 s.
- **In 510004** the cut came 16 s into the run, when calls already took up to 4.7 s and splits up to 1 s. The broker was suspected after 1.7 to 2.0 s, and its segments were sealed within 3.0. No run on idle cores was made, so the load is not shown to be the cause of either miss.
- **In 510005** Kafka's producer and the handlers were behind before the revocation began, and 510006 shared the cores, which were 97% busy. Those waits were not traced further.

No topic of `clients` has a retention, and `outside` recovers no vnode, so neither tool meets the pause of retention after a recovery. Nor does either republish a tail.

## At 9948f1b8

By a twelfth reader, with the same options. The first two runs had seven cores each; the later ones ran up to two at a time on seven, without the JVM's second compiler. 520010 and 520011 had `--pace 0.4 --calm 0.1`. Each was run once.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 9948f1b8 | `clients --target 2`; load 16, 40 | 520001 | 15: kill, stop, pause, cut and isolate, each of each broker | 435,175 records, 60,371 commits | **Failed** on T1, with no wrong answer. At pauses and isolations librdkafka waited up to 7.3 and 3.6 s, and Kafka's producer 3.6 and 3.4: one or two of their timeouts (bug 78). Otherwise at most 1.7 |
| 9948f1b8 | `clients --target 2`; load 16, 71 | 520002 | 16: cut_member, slow_members, freeze_member and kill_member, of each group | 650,583 records, 123,083 commits | None. Silent members' keys were served again in 9.6 to 10.2 s |
| 9948f1b8 | `clients --secure`; load 16, 53 | 520003 | 8: revoke, kill, cut, reset, slow_link, new_token, renew, rotate | 516,188 records, 10,503 hostile requests | No wrong answer; no `--target` was given. At the kill and the cut all waited at most 1.5 s. **T1 was missed** at the revocation (Kafka's producer 23.9 s, others up to 14.9) and in the rolling restarts (4.9 and 2.5) |
| 9948f1b8 | `outside --brokers 7 --zones`; load 40, 92 | 520004 | 20, of 16 kinds | 41,965 calls, 57,482 records | None. Waits: 1.0 s and 3.0 s |
| 9948f1b8 | `outside --brokers 5`; load 40, 92 | 520005 | 16, of 14 kinds | 39,950 calls, 55,672 records | None. Waits: 0.9 s and 7.4 s |
| 9948f1b8 | `outside --brokers 3`; load 53, 77 | 520006 | 20, of 20 kinds | 59,783 calls, 81,496 records | None. Waits: 0.8 s and 1.7 s |
| 9948f1b8 | `clients --random 20`; load 53, 90 | 520007 | 20 of kill, pause, cut, isolate, two, blips, reset and member | 249,975 records, 9,258 commits | No wrong answer; no `--target` was given. **T1 was missed, and not traced:** at one broker's fault Kafka's producer waited up to 14.3 s, and others 6.3 |
| 9948f1b8 | `clients --brokers 5`; load 71, 30 | 520008 | 4: 2 each of restore, lost_vnode | 318,413 records acknowledged, 274,772 stored, 15 possible gaps told | None. Reported only: Kafka's producer waited up to 48 s, and other producers 24 |
| 9948f1b8 | `clients --brokers 5 --vnodes 2`; load 71, 65 | 520009 | 2: outage, two_disks | 168,767 records acknowledged, 172,199 stored, 14 possible gaps told | None |
| 9948f1b8 | `outside --seconds 230 --brokers 5 --zones --faults …`; load 77, 17 | 520010 | 24, of 16 kinds | 49,376 calls, 112,234 records | None. 6.1 s after a fault's end |
| 9948f1b8 | the same, with other faults; load 77, 16 | 520011 | 26 | Not counted | **No verdict.** It was ended for lack of time, before it had saved its record |

- **No verdict covers** zone, flip, join, tangle, rolling_restart, power_cut or old_ambush, which came only in 520011. Nor did any run have the fix of bug 337.
- **In 520003** a build and another cluster shared the cores during the revocation, and they were 98% busy. In the rolling restarts they were about 90% busy. Neither was repeated alone, so the load is not shown to be the cause.
- **Bug 338** was found by reading the fix of 336, and shown by a script. Three brokers were restored from copied files, while three ran on that had joined when one of the first was down. The copies took their map, and no restored topic could be read, in two runs of two. It did not show at 367895d3, nor with the later three stopped, in one run each.

## With the restart rule and whole records

The brokers had no second compiler, and up to four runs shared a busy machine. "No proof" counts the starts without a continuity proof.
From 4710103 on, the traffic has tombstones, header lists and event times. Each `outside` run names its faults, at a pace of 0.3 to 0.5; the runs that passed have all 53 kinds between them.

| Commit | Tool and options | Seed | Faults | Counts | No proof | Breaches |
|---|---|---|---|---|---|---|
| 68a8b86c | `outside --brokers 3`; load 53, 47 | 4710101 | 14, of snapshots and power | 41,784 calls, 56,240 records | 14 | None. 6.4 s after a fault's end |
| 68a8b86c | `clients`; load 53, 77 | 4710102 | 5: power_cut, reboot, kill, pause, cut | 152,713 records | 1 | None. Waits of at most 1.1 s |
| 68a8b86c | `clients`; load 56, 32 | 4710103 | 4: snapshot, restart_beside_dead, give_up, give_up_records | Not judged | Not counted | **Failed.** After the last give-up the cluster never served again |
| 68a8b86c, 48463ddd | `outside`, on 5, 4, 3 and 7 brokers | 4710104 to 4710107 | | Not counted | 38 in the first | **No verdict.** Two mistakes in the tool's new records; the last two runs were ended for that. Judged all the same, the first shows `never-sent` and `stuck`, since the tool found no token in a tombstone that it had sent |
| 68a8b86c | `clients --brokers 5`; load 32, 67 | 4710109 | 3: restore, declared_restore, lost_vnode | 220,023 acknowledged, 181,882 stored, 18 possible gaps told | 10 | None. At the recovery librdkafka was told *unknown* for 4,836 records |
| 48463ddd | `outside --brokers 4`; load 60, 77 | 4710113 | 1: tie | 9,990 calls, 14,026 records | 0 | None |
| 48463ddd | `outside --brokers 5`; load 60, 116 | 4710114 | 12, of snapshots and power | 42,973 calls, 59,114 records | 9 | None. Waits: 0.3 s and 3.0 s |
| 48463ddd | `clients --secure`; load 67, 109 | 4710110 | 8: revoke, power_cut, restart_beside_dead, reset, slow_link, new_token, renew, rotate | 591,034 records, 10,154 hostile requests | 2 | No wrong answer; no `--target` was given. **T1 was missed** at the revocation (Kafka's producer 15.8 s, others up to 9.2), the cut of new_token (3.7) and the rolling restarts (11.6 and 3.4) |
| 48463ddd | `outside --brokers 3`; load 77, 122 | 4710117 | 17, of disks and twins | 48,938 calls, 63,547 records | 5 | None. 3.4 s after a fault's end |
| 48463ddd | `outside --brokers 7 --zones`; load 116, 106 | 4710115 | 23, of zones and an operator's work | 52,237 calls, 76,180 records | 1 | None. **T2 was missed**, with 5.6 s: the only slow call then was one read at the lost broker that had returned. Not traced |
| 48463ddd | `outside --brokers 4`; load 122, 136 | 4710118 | 23, of processes, clocks and the network | 56,462 calls, 112,929 records | 0 | None. 1.7 s after a fault's end |
| 48463ddd | `outside --brokers 13`; load 106, 137 | 4710116 | 13, of 9 kinds | 31,503 calls, 44,027 records | 15 | None. 1.6 s after a fault's end |
| 48463ddd | `clients --brokers 5 --vnodes 2`; load 109, 117 | 4710111 | 2: outage, two_disks | 147,289 acknowledged, 152,027 stored | 0 | None |
| 057ece58 | `clients`; load 114, 74 | 4710119 | 2: give_up_records, snapshot | 318,624 acknowledged, of which 5,625 were given up and all exported; 11 possible gaps told | 4 | None |
| 057ece58 | `clients --target 2`; load 117, 76 | 4710112 | 9: stop, isolate, two, blips, and five of Python's members | 293,430 records | 0 | None |
| 057ece58 | `outside --brokers 3`; load 107, 83 | 4710120 | 16, of snapshots, power and disks | 36,792 calls, 48,382 records | 13 | None. 3.9 s after a fault's end |
| 057ece58 | `clients`; load 118, 42 | 4710121 | 3: give_up_records, restart_beside_dead, declared_restore | 272,617 acknowledged, 257,081 stored | 7 | **Failed** on Z2: nothing was acknowledged for 116 s, and three clients gave up. Also 19 records under two ok commits |
| 057ece58 | `clients --brokers 5`; load 74, 82 | 4710122 | 1: lost_vnode, and a `group skip` | 74,996 records, 16 possible gaps told | 0 | None |
| 057ece58 | `outside --brokers 3 --plant`; load 74, 38 | 4710123 | 6 | 22,370 calls, 31,840 records | 0 | None. All 48 planted breaches were caught |
| 40d3f32b | `clients`; load 16, 22 | 4710124 | 3: those of 4710121 | 192,304 acknowledged, 175,166 stored, 12 possible gaps told | 6 | None. The restarts beside a dead broker cost 3.7 s at most |

What the logs say:

- **In 4710103** a peer's watermark set the restored disk aside, 2 s after its start. Giving up the absent disk then left every Raft group one replica, and that disk's return no longer helped. That is [bug 366](../bugs/366-quarantine-of-a-restored-disk.md); 4710119 has its fix.
- **In 4710121** the restored broker had been admitted, and the status was clean. After a plain kill, a peer told it of the old rollback once more, so it dropped a valid proof, and all waited for the dead broker. 5014e906 fixes that, and 4710124 has it.
- **The 19 records** were under way at the give-up. In the one that was traced, a member got a copy that was then given up, and its commit was answered ok after the wait. Kafka's producer resent the record, and the group committed that copy too. The tool now allows this for those records alone.
- **In 4710110** Kafka's producer got almost nothing acknowledged for 8 s of the revocation. That was not traced.
- **A give-up warns only the readers that had the lost records.** One that was behind passes the place unawares, which it cannot after a revival.

## At b9c68213

The six runs were side by side, beside the unit tests and a sweep of seeds, at a load of about 120 on 32 cores, with brokers on the JVM's first compiler only. So no wait here is a measurement, and no `--target` was given.

| Tool and options | Seed | Faults | Records | No proof | Breaches |
|---|---|---|---|---|---|
| `outside --brokers 3` | 4720001 | 21, of snapshots, power and disks | 56,662 | 13 | None |
| `outside --brokers 5` | 4720002 | 30 | 76,048 | 13 | None |
| `outside --brokers 13 --zones` | 4720003 | 29 | 87,722 | 2 | None |
| `clients` | 4720004 | give_up_records, restart_beside_dead, snapshot, give_up | 425,126 stored | 8 | None |
| `clients --secure` | 4720005 | revoke, power_cut, pause, cut, new_token | 313,638 | 1 | None |
| `clients --brokers 5` | 4720006 | restore, declared_restore, lost_vnode | 237,994 stored | 10 | **Failed.** The HTTP producer stopped getting answers after the declared restore, and 34,238 of its records had none. No other breach |

**The cause of that failure is not known**, since the tool keeps no history. The producer gives each request of up to 1,000 records 1 s, which a starved broker may never meet, but a stall of Keel's is not excluded.
The seed was run once more, with less load and a log of each HTTP answer, to find the cause. It did not fail then, which does not clear it.

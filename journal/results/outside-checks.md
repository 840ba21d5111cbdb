# Runs of the independent checks

Every run of [the two tools](../../checks/README.md), in the order run, with none discarded. Append to the table.
The runs at 204c6c0b were on a busy machine: 32 cores, with a load of 29 to 62.

| Commit | Tool and options | Seed | Faults | Counts | Breaches |
|---|---|---|---|---|---|
| 204c6c0b | `outside --seconds 240 --brokers 3` | 271301 | 30: scatter 3, term 3; 2 each of isolate, kill, kill_many, wake_alone, wipe; ambush, bridge, clients_cut, flip, lossy, old_disk, one_way, pause, remove_dead, replace, rolling_restart, split_vnode, stutter, swap | 125,642 calls, 197,766 records acknowledged | **Failed.** `remade-but-missing` 33 times (bug 22). `needs-operator-after-disk-loss` once (bug 20 or 21): one record, on a broker that was removed while dead, so it could not be exported |
| 204c6c0b | `outside --seconds 240 --brokers 5` | 271502 | 24: scatter 4, one_way 2, term 2; ambush, clock, drain, flip, flip_live, kill, kill_all, kill_many, minority, pause, relay, rolling_restart, surge, truncate, unlink, wake_alone | 114,698 calls, 222,809 records acknowledged | **Failed.** `remade-but-missing` 61 times (bug 22). `needs-operator-after-disk-loss` once (bug 20 or 21): 9 tails, whose 24 records were all in their topics. Reported only: a minority took 4 writes, the last 1.4 s after its cut, against B7 (bug 83) |
| 204c6c0b | `clients` | 271703 | 15: kill, stop, pause, cut and isolate, each of each broker for 12 s | 397,610 records acknowledged and stored, 51,240 commits | No wrong answer, and exit status 0, since no `--target` was given. **T1 was missed** at pauses and cuts (bugs 78 and 56): Python waited up to 13.5 s, Node 13.2, librdkafka 9.7 and Kafka's producer 13.5, against 2. Java waited 0.8 s, and HTTP 1.2 |

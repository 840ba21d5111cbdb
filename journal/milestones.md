# Milestones

| Commit | What it was the first to do |
|---|---|
| 2a7156b | The main job from start to finish: publish, acknowledge, deliver, commit, on a simulated cluster (`PublishToCommitTest`). |
| 5d0bde4 | The same on real processes, from `bin/keel dev`. |
| 719a81c | Split, merge and expire with no operator. |
| 4871260 | The **baseline**: the load generator and the Kafka driver as [first run](the-baseline.md), before any tuning of Keel. |
| 49419f2 | Heal with no operator: a lost disk's segments and Raft replicas are rebuilt. |
| 96a38b0 | Pass 108,000 simulator seeds. |
| f33df28 | Meet the target on `tidewater-slice` and `paused-leader`, in one seed of three each. |
| b9bae83 | Meet the target on `tidewater-slice` in three seeds of three. 8faa825 did so on `paused-leader`. |

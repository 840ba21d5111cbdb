# Alert rules for Keel. Scrape each cluster as one job, whose name begins with "keel".
groups:
  - name: keel
    rules:
      - alert: KeelVnodesLeaderless
        expr: sum by (job) (keel_led_vnodes) < max by (job) (keel_cluster_vnodes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Some vnodes have no leader, so their topics and groups cannot fail over or commit.'
          description: >-
            Two of a vnode's three replicas are down or cut off. Run `keel cluster status`, and start the brokers that
            it names, with their disks. If it says that the cluster is serving, Prometheus cannot scrape a broker that
            leads vnodes.

      - alert: KeelWaitingForBroker
        expr: max by (job) (keel_broker_condition{condition="waiting"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Some topics and groups are stopped until an absent broker returns.'
          description: >-
            Another broker lost power or was restored meanwhile, so the absent one may have the only copy of some writes.
            `keel cluster status` names it. Start it with its disk, and nothing is lost. If it is gone for good, see
            `keel cluster give-up`.

      - alert: KeelRangeOffline
        expr: sum by (job) (keel_offline_topics) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} topics have keys that can be neither written nor read to their end.'
          description: >-
            A range has lost two of its three replicas. `keel cluster status` names the topics. Start either lost broker
            with its disk, and nothing is lost. Only if both disks are gone for good, run `keel topic revive TOPIC
            --accept-loss`.

      - alert: KeelDiskFull
        expr: keel_broker_condition{condition="full"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} has no space for more records.'
          description: >-
            Its segments move to other brokers. Where no others have space, producers are refused with DISK_FULL, while
            reads and commits go on. Grow the volume, remove what else uses it, shorten a retention with `keel topic
            alter`, or delete a topic. Never delete Keel's own files, except those named aside-*. It takes records again
            by itself.

      - alert: KeelBrokerInMinority
        expr: keel_broker_condition{condition="minority"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} reaches fewer than half of the brokers.'
          description: >-
            It refuses produces and commits, and its clients go elsewhere if they can. If few brokers report this, mend
            their network. If all that are up report it, half of the cluster is down: start those brokers. It serves
            again by itself.

      - alert: KeelOrphanedRecords
        expr: sum by (job) (keel_orphaned_tails) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Records that may have been acknowledged are hidden from readers.'
          description: >-
            A disk was restored from an old copy, or a range was revived, and another replica holds records beyond a
            sealed end. `keel cluster status` lists them. Look at them with `keel orphans export --json`, publish them
            with `keel orphans republish`, and then run `keel orphans discard`.

      - alert: KeelBrokerDown
        expr: up{job=~"keel.*"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot be scraped.'
          description: >-
            Other brokers have taken over its work, and one broker's failure loses nothing. Read the end of its log, and
            start it again: with its directory if that is intact, or else with an empty one, but never from a backup.
            Stop no other broker until nothing is under-replicated.

      - alert: KeelBrokerLost
        expr: max by (job) (keel_cluster_brokers{state="lost"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} brokers have been down for longer than --lost-after.'
          description: >-
            Their data is being rebuilt on others, after which they leave the roster and this alert ends. It does not
            end if there is nowhere to rebuild, as with three brokers or a whole zone lost. Then start the brokers
            again, or add new ones in their zone.

      - alert: KeelUnderReplicated
        expr: sum by (job) (keel_under_replicated_segments) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} segments have had fewer than three copies for ten minutes.'
          description: >-
            One more failure may take ranges offline, so put off any maintenance. If the number is falling, a repair is
            running: wait. If not, `keel cluster status` says which brokers are down or full. A repair needs a broker
            with space, in a zone that has no copy yet.

      - alert: KeelBrokerHasNoCluster
        expr: keel_cluster_vnodes == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is running, but serves nothing.'
          description: >-
            In a new cluster, run `keel cluster init`. Otherwise the broker cannot reach its seeds, or is waiting for a
            majority of brokers to vouch for its disk. Check --seeds and --advertise, and that most brokers are up.

      - alert: KeelDiskFilling
        expr: keel_disk_free_bytes / keel_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free.'
          description: >-
            Topics keep records for ever unless they are given a retention. Set one with `keel topic alter TOPIC
            --retention 7d`, grow the volume, or add brokers. New brokers take new segments, but old ones stay where
            they are.

      - alert: KeelBrokerDegraded
        expr: keel_broker_condition{condition="degraded"} == 1 unless ignoring (condition) keel_broker_condition{condition="minority"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} keeps stalling, or its disk or network is slow.'
          description: >-
            Its work has moved to other brokers, and its log says which cause it found. For slow fsyncs, check the
            device and what else writes to it. For stalls, look for swapping, a CPU limit or long garbage collections.
            It takes work again by itself.

      # The series has a gap when the group's coordinator moves, which must not restart the wait.
      - alert: KeelGroupLagging
        expr: max by (job, group) (max_over_time(keel_group_lag_seconds[1m])) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Group {{ $labels.group }} is {{ $value | humanizeDuration }} behind.'
          description: >-
            Run `keel group describe {{ $labels.group }}`, which shows the lag in each topic, and how many members read
            it. A topic that none reads any longer still counts: start a member for it, or silence this alert alone.
            If the group is moving but too slow, add members or handlers. That cannot help where a few keys have most
            of the records, or records have no key, since each key is handled in order: use more keys, or a faster
            handler. Act before the topic's retention overtakes the group.

      - alert: KeelGroupStalled
        expr: >-
          max by (job, group) (max_over_time(keel_group_lag_seconds[1m])) > 60
          and max by (job, group) (max_over_time(keel_group_state{state=~"stalled|no_members"}[1m])) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Group {{ $labels.group }} stands still, and is {{ $value | humanizeDuration }} behind.'
          description: >-
            Run `keel group describe {{ $labels.group }}`. With no members, its consumers have stopped or have expired:
            start them, or delete a group that is no longer used. With members, one of them is stuck on a record, or
            does not commit: read the consumers' logs. More members do not help.

      - alert: KeelGroupStopped
        expr: max by (job, group) (max_over_time(keel_group_state{state="stopped"}[1m])) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'Group {{ $labels.group }} cannot go on: records that it had not read have expired, or may be lost.'
          description: >-
            `keel group describe {{ $labels.group }}` names the topic. To go on without those records, run `keel group
            skip {{ $labels.group }}`, and start any member that has stopped. If it says that a restore has taken back
            the group's cursor, delete the group, and start its members from the time of the backup. Delete a group
            that is no longer used.

      - alert: KeelGroupLagUnknown
        expr: max by (job, group) (max_over_time(keel_group_state{state="unknown"}[1m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The lag of group {{ $labels.group }} cannot be measured.'
          description: >-
            One of its topics does not answer, so its members probably cannot read that either. `keel group lag --state
            unknown` names the topic, and `keel cluster status` says which brokers to start.

      - alert: KeelGroupsUnnamed
        expr: sum by (job, state) (max_over_time(keel_groups_unnamed[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} more groups are in the state {{ $labels.state }} than have alerts of their own.'
          description: >-
            A broker names only so many groups in each state. List them all with `keel group lag --state
            {{ $labels.state }} --max 500`, or in the console. Look for what they share, such as a topic or a
            database, and delete the groups that are no longer used.

      - alert: KeelSlowProduce
        expr: histogram_quantile(0.99, rate(keel_request_duration_seconds_bucket{request="produce"}[2m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} takes {{ $value | humanizeDuration }} to acknowledge, at the 99th percentile.'
          description: >-
            An acknowledgement waits for the journal's fsync on two brokers. Compare the fsync times of this broker and
            the others on the dashboard, and then how busy its data loop is. If all are low, look at the network between
            the brokers.

      - alert: KeelLoopSaturated
        expr: rate(keel_loop_turn_seconds_sum{loop=~"control|data"}[2m]) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The {{ $labels.loop }} loop of {{ $labels.instance }} is {{ $value | humanizePercentage }} busy.'
          description: >-
            Each loop is one thread, so more cores do not help, and a failover would now be slow. Add brokers. The data
            loop's work comes from records, and falls if producers batch more. The control loop's comes from commits and
            joins, and falls if members commit less often.

      - alert: KeelOverloaded
        expr: sum by (job, instance) (rate(keel_request_failures_total{code="OVERLOADED"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is refusing requests as OVERLOADED.'
          description: >-
            Clients slow down and retry, so nothing is lost until a producer's buffer fills and its sends fail. If one
            broker reports this, look for a hot key or a slow disk. If many do, add brokers.

      - alert: KeelFrequentFailovers
        expr: sum by (job) (rate(keel_peer_suspicions_total[3m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'Brokers have kept suspecting each other for a quarter of an hour.'
          description: >-
            Each suspicion may cost elections, seals and a short stall. Search the logs for "is suspected". If one
            broker is named, it is crashing, pausing or losing packets: mend it, or stop it. If many are, the network or
            the machines are overloaded.

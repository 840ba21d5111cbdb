# For `promtool test rules`. Each series is healthy for 20 minutes, and then shows its fault.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'keel_led_vnodes{job="keel"}', values: 64+0x20 40+0x19}
      - {series: 'keel_cluster_vnodes{job="keel"}', values: 64+0x20 64+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelVnodesLeaderless"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_broker_condition{condition="waiting",job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelWaitingForBroker"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_offline_topics{job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelRangeOffline"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_broker_condition{condition="full",job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelDiskFull"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_broker_condition{condition="minority",job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelBrokerInMinority"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_orphaned_tails{job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelOrphanedRecords"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="keel"}', values: 1+0x20 0+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelBrokerDown"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_cluster_brokers{state="lost",job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelBrokerLost"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_under_replicated_segments{job="keel"}', values: 0+0x20 7+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelUnderReplicated"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_cluster_vnodes{job="keel"}', values: 64+0x20 0+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelBrokerHasNoCluster"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_disk_free_bytes{job="keel"}', values: 50+0x20 10+0x19}
      - {series: 'keel_disk_size_bytes{job="keel"}', values: 100+0x20 100+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelDiskFilling"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_broker_condition{condition="degraded",job="keel"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelBrokerDegraded"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_group_lag_seconds{group="billing",job="keel"}', values: 1+0x20 300+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelGroupLagging"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_group_lag_seconds{group="billing",job="keel"}', values: 1+0x20 60+60x19}
      - {series: 'keel_group_state{group="billing",job="keel",state="stalled"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname!="KeelGroupLagging"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelGroupStalled"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_group_state{group="billing",job="keel",state="stopped"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelGroupStopped"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_group_state{group="billing",job="keel",state="unknown"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelGroupLagUnknown"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_groups_unnamed{job="keel",state="stalled"}', values: 0+0x20 500+0x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelGroupsUnnamed"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_request_duration_seconds_bucket{request="produce",le="0.25",job="keel"}', values: 0+60x20 1200+0x19}
      - {series: 'keel_request_duration_seconds_bucket{request="produce",le="1",job="keel"}', values: 0+60x40}
      - {series: 'keel_request_duration_seconds_bucket{request="produce",le="+Inf",job="keel"}', values: 0+60x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelSlowProduce"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_loop_turn_seconds_sum{loop="data",job="keel"}', values: 0+0x20 60+60x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelLoopSaturated"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_request_failures_total{code="OVERLOADED",job="keel"}', values: 0+0x20 60+60x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelOverloaded"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keel_peer_suspicions_total{job="keel"}', values: 0+0x20 60+60x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KeelFrequentFailovers"}', value: 1}]

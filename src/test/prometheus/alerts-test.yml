# For `promtool test rules`. Scheduler a leads until minute 2, and b from then on.
rule_files: [../../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - name: trouble that lasts through a failover fires on time, and clears
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x3 0x30}
      - {series: 'waves_scheduler_leader{instance="b"}', values: 0x3 1x30}
      - {series: 'waves_vms{instance="a",state="blocked"}', values: 0 0 3 3 stale}
      - {series: 'waves_vms{instance="b",state="blocked"}', values: _x4 3x5 0x24}
      - {series: 'waves_hosts_silent{instance="a"}', values: 0 0 1 1 stale}
      - {series: 'waves_hosts_silent{instance="b"}', values: _x4 1x5 0x24}
      - {series: 'waves_late{instance="a"}', values: 0 0 0 1 stale}
      - {series: 'waves_late{instance="b"}', values: _x4 1x30}
      - {series: 'waves_verdict{instance="a",outcome="OPEN"}', values: 1x3 stale}
      - {series: 'waves_verdict{instance="b",outcome="OPEN"}', values: _x4 1x5 0x24}
      - {series: 'waves_link_counters_age_seconds{instance="a",link="north"}', values: 0 30 60 90 stale}
      - {series: 'waves_link_counters_age_seconds{instance="b",link="north"}', values: _x4 120+30x5 0x24}
      - {series: 'waves_longest_split_seconds{instance="b"}', values: _x4 250+30x5 0x24}
      - {series: 'waves_longest_stop_seconds{instance="b"}', values: _x4 0 0 20 0x27}
      - {series: 'waves_lost_vms{instance="a"}', values: 0x3 stale}
      - {series: 'waves_lost_vms{instance="b"}', values: _x4 2x30}
    promql_expr_test:
      - {eval_time: 90s, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {value: 1, labels: '{alertname="WavesCountersStale"}'}
          - {value: 1, labels: '{alertname="WavesDeadlineAtRisk"}'}
          - {value: 1, labels: '{alertname="WavesGroupSplit"}'}
          - {value: 1, labels: '{alertname="WavesGuestStopped"}'}
          - {value: 1, labels: '{alertname="WavesHostsSilent"}'}
          - {value: 1, labels: '{alertname="WavesVmsBlocked"}'}
      - {eval_time: 7m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesVmsGone"}'}]}
      - {eval_time: 12m, expr: *firing, exp_samples: []}

  - name: a guest on two hosts fires at once, a stall soon, and a pause only if it is forgotten
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x40}
      - {series: 'waves_troubles{instance="a",kind="RUNS_TWICE"}', values: 0 0 1 1 0x36}
      - {series: 'waves_troubles{instance="a",kind="STALLED"}', values: 0 0 1x5 0x32}
      - {series: 'waves_troubles{instance="a",kind="PAUSED"}', values: 0 0 1x38}
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesGuestRunsTwice"}'}]}
      - {eval_time: 3m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesStalled"}'}]}
      - {eval_time: 10m, expr: *firing, exp_samples: []}
      - {eval_time: 17m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesPaused"}'}]}

  - name: tenants end VMs all the time
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x20}
      - {series: 'waves_gone_vms{instance="a"}', values: 0 0 1x18}
      - {series: 'waves_lost_vms{instance="a"}', values: 0x20}
    promql_expr_test:
      - {eval_time: 7m, expr: *firing, exp_samples: []}

  - name: a guest reboots just after its move
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x20}
      - {series: 'waves_lost_vms{instance="a"}', values: 0 0 1x4 0x14}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - {eval_time: 6m, expr: *firing, exp_samples: []}

  - name: a planner that fails for a while
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x20}
      - {series: 'waves_scheduler_faults_total{instance="a"}', values: 0 0 3x18}
    promql_expr_test:
      - {eval_time: 30s, expr: *firing, exp_samples: []}
      - {eval_time: 2m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesSchedulerFaults"}'}]}
      - {eval_time: 8m, expr: *firing, exp_samples: []}

  - name: a VM that is unknown until it is found
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x20}
      - {series: 'waves_unknown_vms{instance="a"}', values: 1x10 0x9}
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - {eval_time: 3m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesVmsUnknown"}'}]}
      - {eval_time: 8m, expr: *firing, exp_samples: []}

  - name: a night that ends in doubt, until that is cleared up
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x20}
      - {series: 'waves_verdict{instance="a",outcome="IN_DOUBT"}', values: 1x10 0x9}
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - {eval_time: 3m, expr: *firing, exp_samples: [{value: 1, labels: '{alertname="WavesHallInDoubt"}'}]}
      - {eval_time: 8m, expr: *firing, exp_samples: []}

  - name: a guest that cannot move is known before the night, and a destination fails during it
    interval: 30s
    input_series:
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1x20}
      - {series: 'waves_state{instance="a",state="IDLE"}', values: 1x5 0x14}
      - {series: 'waves_cold_move_vms{instance="a"}', values: 1x12 0x7}
      - {series: 'waves_cold_move_due_vms{instance="a"}', values: 0x5 1x6 0x7}
      - {series: 'waves_hosts_failing{instance="a"}', values: 0x6 1x5 0x7}
    promql_expr_test:
      - {eval_time: 2m, expr: *firing, exp_samples: []}
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {value: 1, labels: '{alertname="WavesColdMovesNeeded"}'}
          - {value: 1, labels: '{alertname="WavesDestinationsFail"}'}
      - {eval_time: 8m, expr: *firing, exp_samples: []}

  - name: schedulers that are down, and then back
    interval: 30s
    input_series:
      - {series: 'up{job="waves",instance="a"}', values: 1 0x5 1x5}
      - {series: 'waves_scheduler_leader{instance="a"}', values: 1 stale _x5 1x5}
      - {series: 'waves_scheduler_ready{job="waves",instance="b"}', values: 1 0x5 1x5}
    promql_expr_test:
      - {eval_time: 30s, expr: *firing, exp_samples: []}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {value: 1, labels: '{alertname="WavesNoLeader"}'}
          - {value: 2, labels: '{alertname="WavesSchedulerDown"}'}
      - {eval_time: 4m, expr: *firing, exp_samples: []}

# promtool test rules alerts.test.yml
rule_files: [alerts.yml]

tests:
  - name: a healthy pool sets nothing off, also when its leader changes
    interval: 1m
    input_series:
      - {series: 'saltpan_directory_available{instance="a"}', values: 1x60}
      - {series: 'saltpan_voter{instance="a"}', values: 1x60}
      - {series: 'saltpan_pool_nodes{instance="a",state="up"}', values: 1x20 stale}
      - {series: 'saltpan_pool_nodes{instance="b",state="up"}', values: _x20 1x40}
      - {series: 'saltpan_pool_lost_bytes{instance="a"}', values: 0x60}
      - {series: 'saltpan_pool_under_protected_bytes{instance="a"}', values: 0 9x10 0x50}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}

  - name: trouble sets off its own alerts
    interval: 1m
    input_series:
      - {series: 'saltpan_directory_available{instance="a"}', values: 1x60}
      - {series: 'saltpan_directory_available{instance="b"}', values: 0x60}
      - {series: 'saltpan_voter{instance="a"}', values: 1x60}
      - {series: 'saltpan_pool_nodes{instance="a",state="up"}', values: 9x60}
      - {series: 'saltpan_pool_nodes{instance="a",state="down"}', values: 3x60}
      - {series: 'saltpan_pool_lost_bytes{instance="a"}', values: 4096x60}
      - {series: 'saltpan_pool_under_protected_bytes{instance="a"}', values: 9x20 stale}
      - {series: 'saltpan_pool_under_protected_bytes{instance="b"}', values: _x20 9x40}
      - {series: 'saltpan_flash_used_bytes{instance="a"}', values: 90x60}
      - {series: 'saltpan_flash_capacity_bytes{instance="a"}', values: 100x60}
      - {series: 'saltpan_damaged_shards_total{instance="a"}', values: 0x10 1x50}
      - {series: 'saltpan_flash_drives_failed{instance="a"}', values: 1x60}
      - {series: 'saltpan_flash_missing_bytes{instance="a"}', values: 11x60}
      - {series: 'saltpan_flash_slow{instance="a"}', values: 1x60}
      - {series: 'saltpan_answers_slow{instance="a"}', values: 1x60}
      - {series: 'saltpan_rejected_connections_total{instance="a"}', values: 0+50x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="SaltpanDataLost"}', value: 1}
          - {labels: '{alertname="SaltpanUnderProtected"}', value: 1}
          - {labels: '{alertname="SaltpanTooFewVoters"}', value: 1}
          - {labels: '{alertname="SaltpanNodeDown"}', value: 1}
          - {labels: '{alertname="SaltpanNodeCutOff"}', value: 1}
          - {labels: '{alertname="SaltpanFlashNearlyFull"}', value: 1}
          - {labels: '{alertname="SaltpanFlashTaken"}', value: 1}
          - {labels: '{alertname="SaltpanDamagedShards"}', value: 1}
          - {labels: '{alertname="SaltpanDriveFailed"}', value: 1}
          - {labels: '{alertname="SaltpanSlowDisk"}', value: 1}
          - {labels: '{alertname="SaltpanSlowNode"}', value: 1}
          - {labels: '{alertname="SaltpanUnauthenticatedPeers"}', value: 1}

  - name: a node that only runs programs may be down, slow or full
    interval: 1m
    input_series:
      - {series: 'saltpan_directory_available{instance="a"}', values: 1x60}
      - {series: 'saltpan_pool_programs_only_nodes{instance="a", state="down"}', values: 1x60}
      - {series: 'saltpan_flash_used_bytes{instance="a"}', values: 50x60}
      - {series: 'saltpan_flash_capacity_bytes{instance="a"}', values: 100x60}
      - {series: 'saltpan_programs_only{instance="login"}', values: 1x60}
      - {series: 'saltpan_flash_used_bytes{instance="login"}', values: 50x60}
      - {series: 'saltpan_flash_slow{instance="login"}', values: 1x60}
      - {series: 'saltpan_answers_slow{instance="login"}', values: 1x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: a pool with no quorum pages once, not once for each node
    interval: 1m
    input_series:
      - {series: 'saltpan_directory_available{instance="a"}', values: 0x20}
      - {series: 'saltpan_directory_available{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SaltpanNoQuorum"}', value: 1}

  - name: a drive that is written twice over in a day is named, and one written half over is not
    interval: 1m
    input_series:
      - {series: 'saltpan_wear_written_bytes_total{instance="a"}', values: 0+2x1500}
      - {series: 'saltpan_wear_written_bytes_total{instance="b"}', values: 0+0.5x1500}
      - {series: 'saltpan_wear_drive_bytes{instance="a"}', values: 1440x1500}
      - {series: 'saltpan_wear_drive_bytes{instance="b"}', values: 1440x1500}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SaltpanFlashWear"})
        eval_time: 24h
        exp_samples:
          - {labels: '{instance="a"}', value: 1}

  - name: a drain that stands still is noticed while repair has nothing to do
    interval: 1m
    input_series:
      - {series: 'saltpan_progress_repair_idle_seconds{instance="a"}', values: 0x20}
      - {series: 'saltpan_progress_drain_idle_seconds{instance="a"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="SaltpanNoProgress"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SaltpanNoProgress"}', value: 1}

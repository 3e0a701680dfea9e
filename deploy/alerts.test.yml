# Each case lists every alert that fires at some times.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster, through one restart
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'up{job="ogv", instance="b"}', values: '1x10 0 1x48'}
      - {series: 'ogv_serving{job="ogv", instance="b"}', values: '1x10 stale 0 1x47'}
      - {series: 'ogv_cpu_seconds_total{job="ogv", instance="b"}', values: '0+9x10 stale 0+9x48'}
      - {series: 'ogv_alarms{job="ogv", instance="a"}', values: '0x60'}
      - {series: 'ogv_disk_free_bytes{job="ogv", instance="a"}', values: '9e9-1000x60'}
      - {series: 'ogv_disk_bytes{job="ogv", instance="a"}', values: '9e9+1000x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples: []
  - name: a lone node is down
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x4 0x20'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x4 stale'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="OgvNothingServes"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="OgvNothingServes"}', value: 1}
          - {labels: '{alertname="OgvNodeOut"}', value: 1}
  - name: nothing is scraped
    interval: 1m
    input_series:
      - {series: 'other{job="ogv", instance="a"}', values: '1x9'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="OgvNothingServes"}', value: 1}
  - name: a node crashes whenever it starts
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'up{job="ogv", instance="b"}', values: '0 1 0 1 0 1 0 1'}
      - {series: 'ogv_serving{job="ogv", instance="b"}', values: 'stale 0 stale 0 stale 0 stale 0'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="OgvNodeOut"}', value: 1}
  - name: a node flaps
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'up{job="ogv", instance="b"}', values: '1 1 0 0 1 1 0 0 1 1 0 0 1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="OgvNodeFlaps"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: []
  - name: a node restarts between scrapes
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_cpu_seconds_total{job="ogv", instance="a"}', values: '5 9 2 7 3 8 1+5x50'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="OgvNodeFlaps"}', value: 1}
  - name: one node is down and another recovers
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_recovering{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'up{job="ogv", instance="b"}', values: '0x10 1x50'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="OgvSeveralNodesOut"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="OgvStillRecovering"}', value: 1}
  - name: a disk stays full
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_disk_free_bytes{job="ogv", instance="a"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="OgvDiskFull"}', value: 1}
  - name: a disk fills
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_disk_free_bytes{job="ogv", instance="a"}', values: '9e9-1e7x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="OgvDiskFilling"}', value: 1}
  - name: a brief alarm, a lag and an old layout
    interval: 1m
    input_series:
      - {series: 'up{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="a"}', values: '1x60'}
      - {series: 'up{job="ogv", instance="b"}', values: '1x60'}
      - {series: 'ogv_serving{job="ogv", instance="b"}', values: '1x60'}
      - {series: 'ogv_alarms{job="ogv", instance="a"}', values: '0 1 0x30'}
      - {series: 'ogv_lag_packs{job="ogv", instance="a"}', values: '5000x30'}
      - {series: 'ogv_layout_version{job="ogv", instance="a"}', values: '1x30'}
      - {series: 'ogv_layout_version{job="ogv", instance="b"}', values: '2x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="OgvAlarm"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="OgvViewBehind"}', value: 1}
          - {labels: '{alertname="OgvLayoutsDiffer"}', value: 1}

# Prometheus rules for nodes that are scraped as the job `ogv`. docs/operating.md says what to do.
groups:
  - name: ogv
    rules:
      - alert: OgvAlarm
        expr: ogv_alarms > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} found a fault in itself; `ogv cluster status` names it"
      - alert: OgvSeveralNodesOut
        expr: count(up{job="ogv"} == 0 or ogv_serving == 0 or ogv_recovering == 1) > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Several nodes are out, so a group may have no majority"
      - alert: OgvNodeOut
        expr: up{job="ogv"} == 0 or ogv_serving == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not serve, and its group can stand no other fault"
      - alert: OgvStillRecovering
        expr: ogv_recovering == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its whole group"
      - alert: OgvViewBehind
        expr: min_over_time(ogv_lag_packs[5m]) > 1000
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} applies packs more slowly than they arrive"
      - alert: OgvDiskFilling
        expr: predict_linear(ogv_disk_free_bytes[1h], 24 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within a day"
      - alert: OgvLayoutsDiffer
        expr: max(ogv_layout_version) != min(ogv_layout_version)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some nodes have not heard of the newest layout"

# Prometheus rules for nodes that are scraped as the job `ogv`. docs/operating.md says what to do about each.
# After a change, run `promtool test rules alerts.test.yml`.
groups:
  - name: ogv
    rules:
      # 1 for each node that is down or does not serve, and 0 for the others.
      - record: ogv:out
        expr: 1 - (up{job="ogv"} * on(job, instance) ogv_serving or up{job="ogv"})
      - alert: OgvAlarm
        expr: max_over_time(ogv_alarms[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} found a fault in itself; `ogv cluster status` names it"
      - alert: OgvNothingServes
        expr: min(ogv:out) == 1 or absent(up{job="ogv"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node serves, or none is scraped"
      - alert: OgvSeveralNodesOut
        expr: count(ogv:out == 1 or ogv_recovering == 1) > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Several nodes are out, so a group may have no majority"
      - alert: OgvNodeOut
        expr: ogv:out == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not serve, and its group can stand no other fault"
      # A node can restart between two scrapes, and then only its count of processor time shows it.
      - alert: OgvNodeFlaps
        expr: changes(ogv:out[30m]) >= 5 or resets(ogv_cpu_seconds_total[30m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps going down or restarting"
      - alert: OgvStillRecovering
        expr: ogv_recovering == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its whole group"
      - alert: OgvViewBehind
        expr: ogv_lag_packs > 1000
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} applies packs more slowly than they arrive"
      - alert: OgvDiskFilling
        expr: predict_linear(ogv_disk_free_bytes[1h], 24 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within a day"
      - alert: OgvDiskFull
        expr: ogv_disk_free_bytes < 256 * 2^20 or ogv_disk_free_bytes < ogv_disk_bytes / 50
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has almost no room left on its disk"
      - alert: OgvLayoutsDiffer
        expr: max(ogv_layout_version) != min(ogv_layout_version) or max(ogv_layout_hash) != min(ogv_layout_hash)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some nodes have not heard of the newest layout"

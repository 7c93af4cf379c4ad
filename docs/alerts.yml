# Alerting rules for Prometheus: name this file under `rule_files`. They need both `/metrics` and `/metrics/cluster`.
groups:
  - name: baton
    rules:
      - alert: BatonNoQuorum
        expr: max(baton_catalog_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The catalog has no quorum, or is closed, so nothing is saved. `baton status` says why."}
      - alert: BatonUnwatched
        expr: absent(baton_catalog_quorum)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No worker answers at /metrics/cluster."}
      - alert: BatonWorkersDown
        expr: max(baton_workers{state="down"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} workers are down. `baton status --workers` names them."}
      - alert: BatonMachineSlow
        expr: max by (machine) (baton_worker_speed_ratio) < 0.65
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.machine }} has {{ $value | humanizePercentage }} of the usual speed."}
      - alert: BatonRunStandsStill
        expr: max by (run, owner) (baton_run_saved_version{phase=~"paused|queued"})
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.owner }}'s run {{ $labels.run }} is paused or queued. `baton status` says why."}
      - alert: BatonRunsRestart
        expr: sum(increase(baton_restarts_total[15m])) > 30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Runs keep going back to saved versions. A machine may be flapping."}
      - alert: BatonRunBehindKafka
        expr: max by (run, owner) (baton_run_lag_seconds) > 3600
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.run }} is {{ $value | humanizeDuration }} behind. Records expire with their topic's retention."}
      - alert: BatonDeliveryBehind
        expr: min_over_time(baton_delivery_lag_versions[15m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The table of {{ $labels.run }}'s sink {{ $labels.sink }} lacks saved versions."}
      - alert: BatonBadDisk
        expr: increase(baton_cache_damaged_files_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has read damaged files. Unless it has lost power, its disk is bad."}
      - alert: BatonCertificateExpires
        expr: baton_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within a month."}

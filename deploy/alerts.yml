# Prometheus alert rules. Scrape all servers of a cluster in one job whose name starts with "nyala".
# `nyala cluster check` names the servers of each finding, and gives its next step.
groups:
  - name: nyala
    rules:
      # `up` also exists for a server that is down, so this fires when all masters are.
      - alert: NyalaNoLeaderMaster
        expr: count by (job) (up{job=~"nyala.*"}) unless on (job) nyala_master_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No master leads, so DDL and repair wait. Start a majority of the masters.

      - alert: NyalaNotScraped
        expr: absent(up{job=~"nyala.*"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has no Nyala target, so no other alert can fire.

      - alert: NyalaServerDown
        expr: up{job=~"nyala.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. Start it, or check its log."

      - alert: NyalaCriticalFinding
        expr: >-
          max by (job, kind)
          (nyala_cluster_findings{kind=~"unavailable_tablets|disk_full|certificate_expired"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations: &finding
          summary: The cluster has the finding {{ $labels.kind }}. Run `nyala cluster check`.

      # Every kind without a rule of its own. Moves need no operator.
      - alert: NyalaFinding
        expr: >-
          max by (job, kind) (nyala_cluster_findings{
            kind!~"unavailable_tablets|disk_full|certificate_expired",
            kind!~"under_replicated_tablets|lagging_replicas|moving_tablets|unfinished_upgrade"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: *finding

      - alert: NyalaSlowRepair
        expr: >-
          max by (job, kind)
          (nyala_cluster_findings{kind=~"under_replicated_tablets|lagging_replicas"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: *finding

      - alert: NyalaUnfinishedUpgrade
        expr: >-
          max by (job, kind)
          (max_over_time(nyala_cluster_findings{kind="unfinished_upgrade"}[5m])) > 0
        for: 1d
        labels: {severity: info}
        annotations: *finding

      - alert: NyalaSlowWrites
        expr: >-
          histogram_quantile(0.99, sum by (job, le)
          (rate(nyala_request_duration_seconds_bucket{method="write"}[5m]))) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of writes take more than 2 s. Run `nyala cluster activity`.

# The input of `promtool test rules`. Samples are one minute apart.
rule_files: [../../deploy/alerts.yml]

tests:
  - name: all masters go down after 5 minutes, while another cluster keeps its leader
    interval: 1m
    input_series:
      - {series: 'up{job="nyala", instance="m1"}', values: 1x5 0x10}
      - {series: 'nyala_master_is_leader{job="nyala", instance="m1"}', values: 1x5 stale}
      - {series: 'up{job="nyala-other", instance="m2"}', values: 1x16}
      - {series: 'nyala_master_is_leader{job="nyala-other", instance="m2"}', values: 1x16}
    alert_rule_test:
      - {eval_time: 5m, alertname: NyalaNoLeaderMaster}
      - {eval_time: 7m, alertname: NyalaServerDown}
      - {eval_time: 10m, alertname: NyalaNotScraped}
      - &no_leader
        eval_time: 7m
        alertname: NyalaNoLeaderMaster
        exp_alerts:
          - exp_labels: {job: nyala, severity: critical}
            exp_annotations:
              summary: No master leads, so DDL and repair wait. Start a majority of the masters.
      - eval_time: 8m
        alertname: NyalaServerDown
        exp_alerts:
          - exp_labels: {job: nyala, instance: m1, severity: warning}
            exp_annotations:
              summary: m1 does not answer scrapes. Start it, or check its log.

  - name: only a follower runs
    interval: 1m
    input_series:
      - {series: 'up{job="nyala", instance="m1"}', values: 1x10}
      - {series: 'nyala_master_is_leader{job="nyala", instance="m1"}', values: 0x10}
    alert_rule_test: [*no_leader]

  - name: there is no target
    interval: 1m
    alert_rule_test:
      - eval_time: 3m
        alertname: NyalaNotScraped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Prometheus has no Nyala target, so no other alert can fire.

  - name: each finding fires one alert after its delay, also across a master failover
    interval: 1m
    input_series:
      - {series: 'nyala_cluster_findings{kind="disk_full"}', values: 1x20}
      - {series: 'nyala_cluster_findings{kind="unavailable_tablets"}', values: 0x20}
      - {series: 'nyala_cluster_findings{kind="stuck_ddl", instance="m1"}', values: 1x2 stale}
      - {series: 'nyala_cluster_findings{kind="stuck_ddl", instance="m2"}', values: _x3 1x17}
      - {series: 'nyala_cluster_findings{kind="under_replicated_tablets"}', values: 1x20}
      - {series: 'nyala_cluster_findings{kind="moving_tablets"}', values: 1x20}
      - {series: 'nyala_cluster_findings{kind="unfinished_upgrade"}', values: 1x1500}
    alert_rule_test:
      - {eval_time: 4m, alertname: NyalaFinding}
      - {eval_time: 14m, alertname: NyalaSlowRepair}
      - {eval_time: 23h, alertname: NyalaUnfinishedUpgrade}
      - eval_time: 1m
        alertname: NyalaCriticalFinding
        exp_alerts:
          - exp_labels: {kind: disk_full, severity: critical}
            exp_annotations:
              summary: The cluster has the finding disk_full. Run `nyala cluster check`.
      - eval_time: 5m
        alertname: NyalaFinding
        exp_alerts:
          - exp_labels: {kind: stuck_ddl, severity: warning}
            exp_annotations:
              summary: The cluster has the finding stuck_ddl. Run `nyala cluster check`.
      - eval_time: 15m
        alertname: NyalaSlowRepair
        exp_alerts:
          - exp_labels: {kind: under_replicated_tablets, severity: warning}
            exp_annotations:
              summary: >-
                The cluster has the finding under_replicated_tablets. Run `nyala cluster check`.
      - eval_time: 24h
        alertname: NyalaUnfinishedUpgrade
        exp_alerts:
          - exp_labels: {kind: unfinished_upgrade, severity: info}
            exp_annotations:
              summary: The cluster has the finding unfinished_upgrade. Run `nyala cluster check`.

  - name: half of the writes become slow after 20 minutes
    interval: 1m
    input_series:
      - series: 'nyala_request_duration_seconds_bucket{method="write", le="1.024"}'
        values: 0+100x20 2050+50x20
      - series: 'nyala_request_duration_seconds_bucket{method="write", le="4.096"}'
        values: 0+100x41
      - series: 'nyala_request_duration_seconds_bucket{method="write", le="+Inf"}'
        values: 0+100x41
    alert_rule_test:
      - {eval_time: 20m, alertname: NyalaSlowWrites}
      - eval_time: 35m
        alertname: NyalaSlowWrites
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Over 1% of writes take more than 2 s. Run `nyala cluster activity`.

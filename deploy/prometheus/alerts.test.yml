# Run with "promtool test rules". Each alert is silent at one time, and fires at a later one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="skyline",instance="a"}', values: 1x9 0x5 }
    alert_rule_test:
      - { alertname: SkylineNodeDown, eval_time: 10m }
      - alertname: SkylineNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning, instance: a }
            exp_annotations: { summary: "a does not answer scrapes." }
  - interval: 1m
    input_series:
      - { series: 'skyline_cluster_unreachable_nodes{job="skyline",instance="a"}', values: 0x9 1x5 }
    alert_rule_test:
      - { alertname: SkylineMemberUnreachable, eval_time: 10m }
      - alertname: SkylineMemberUnreachable
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning }
            exp_annotations: { summary: "Members that do not report: 1. 'skyline status' names them." }
  - interval: 1m
    input_series:
      - { series: 'skyline_cluster_degraded_partitions{job="skyline",instance="a"}', values: 0x9 40x9 }
    alert_rule_test:
      - { alertname: SkylineRedundancyLost, eval_time: 14m }
      - alertname: SkylineRedundancyLost
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: skyline, severity: critical }
            exp_annotations: { summary: "Partitions lack a replica, so one more failure can stop their updates." }
  - interval: 1m
    input_series:
      - { series: 'skyline_cluster_degraded_zones{job="skyline",instance="a"}', values: 0x9 5x9 }
    alert_rule_test:
      - { alertname: SkylineZoneRedundancyLost, eval_time: 14m }
      - alertname: SkylineZoneRedundancyLost
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning }
            exp_annotations: { summary: "Zones lack their second evaluator, so a failure would delay answers. Add CPUs, memory or nodes." }
  - interval: 1m
    input_series:
      - { series: 'skyline_cluster_has_control_leader{job="skyline",instance="a"}', values: 1x9 0x5 }
    alert_rule_test:
      - { alertname: SkylineLeaderMissing, eval_time: 10m }
      - alertname: SkylineLeaderMissing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: skyline, severity: critical }
            exp_annotations: { summary: "A partition or the control group has no leader. 'skyline status' names it." }
  - interval: 1m
    input_series:
      - { series: 'skyline_cluster_problems{job="skyline",instance="a"}', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: SkylineProblemListed, eval_time: 14m }
      - alertname: SkylineProblemListed
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning }
            exp_annotations: { summary: "'skyline status' lists a problem and its remedy." }
  - interval: 1m
    input_series:
      - { series: 'skyline_node_waiting{job="skyline",instance="a"}', values: 1x9 }
    alert_rule_test:
      - { alertname: SkylineNodeWaiting, eval_time: 4m }
      - alertname: SkylineNodeWaiting
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning, instance: a }
            exp_annotations: { summary: "a has no cluster to serve. Its log says why." }
  - interval: 1m
    input_series:
      - { series: 'skyline_gateway_ready{job="skyline",instance="a"}', values: 1x9 0x5 }
    alert_rule_test:
      - { alertname: SkylineAnswersStale, eval_time: 10m }
      - alertname: SkylineAnswersStale
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: skyline, severity: critical, instance: a }
            exp_annotations: { summary: "a does not reach every partition, so its answers are stale." }
  - interval: 1m
    input_series:
      - { series: 'skyline_gateway_end_to_end_seconds_count{job="skyline",instance="a"}', values: 0+1000x30 }
      - { series: 'skyline_gateway_end_to_end_seconds_bucket{job="skyline",instance="a",le="2.0"}', values: 0+995x15 15825+900x14 }
    alert_rule_test:
      - { alertname: SkylineAnswersLate, eval_time: 15m }
      - alertname: SkylineAnswersLate
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: skyline, severity: critical }
            exp_annotations: { summary: "Over 1% of updates take more than 2 s to reach the answers." }
  - interval: 1m
    input_series:
      - { series: 'skyline_gateway_refusals_total{job="skyline",instance="a",request="updates"}', values: 0 5x9 6+10x12 }
    alert_rule_test:
      - { alertname: SkylineWritersSlowed, eval_time: 10m }
      - alertname: SkylineWritersSlowed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning }
            exp_annotations: { summary: "The cluster slows or refuses writers, because it cannot keep answers fresh at their rate." }
  - interval: 1m
    input_series:
      - { series: 'skyline_raft_disk_errors_total{job="skyline",instance="a"}', values: 0x9 1x3 }
    alert_rule_test:
      - { alertname: SkylineDiskErrors, eval_time: 9m }
      - alertname: SkylineDiskErrors
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: skyline, severity: critical, instance: a }
            exp_annotations: { summary: "The disk of a is full or failing." }
  - interval: 1m
    input_series:
      - { series: 'skyline_clock_disagreement_seconds{job="skyline",instance="a"}', values: 0x9 30x5 }
    alert_rule_test:
      - { alertname: SkylineClockDisagrees, eval_time: 11m }
      - alertname: SkylineClockDisagrees
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning, instance: a }
            exp_annotations: { summary: "No majority agrees with the clock of a." }
  - interval: 1m
    input_series:
      - { series: 'skyline_backups_total{job="skyline",instance="a",outcome="failed"}', values: 0x9 1x5 }
    alert_rule_test:
      - { alertname: SkylineBackupFailed, eval_time: 9m }
      - alertname: SkylineBackupFailed
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning }
            exp_annotations: { summary: "A backup broke off in the last hour." }
  - interval: 1m
    input_series:
      - { series: 'skyline_backups_total{job="skyline",instance="a",outcome="sent"}', values: 0x59 1x1700 }
      - { series: 'skyline_build_info{job="skyline",instance="a"}', values: 1x1760 }
    alert_rule_test:
      - { alertname: SkylineBackupMissing, eval_time: 26h30m }
      - alertname: SkylineBackupMissing
        eval_time: 28h
        exp_alerts:
          - exp_labels: { job: skyline, severity: critical }
            exp_annotations: { summary: "No gateway has sent a whole backup for 26 hours." }
  - interval: 1m
    input_series:
      - { series: 'skyline_certificate_expiry_timestamp_seconds{job="skyline",instance="a",certificate="gateway"}', values: 1210200x20 }
    alert_rule_test:
      - { alertname: SkylineCertificateExpiring, eval_time: 9m }
      - alertname: SkylineCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning, certificate: gateway }
            exp_annotations: { summary: "gateway.pem expires within 14 days." }
  - interval: 1m
    input_series:
      - { series: 'skyline_credentials_reload_failing{job="skyline",instance="a"}', values: 0x9 1x5 }
    alert_rule_test:
      - { alertname: SkylineCredentialsNotReloaded, eval_time: 11m }
      - alertname: SkylineCredentialsNotReloaded
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: skyline, severity: warning, instance: a }
            exp_annotations: { summary: "a still uses earlier tokens, keys or certificates. Its log says why." }

# Alerts for clusters whose nodes Prometheus scrapes under job names that start with "skyline", one job per cluster.
groups:
  - name: skyline
    rules:
      - alert: SkylineNodeDown
        expr: up{job=~"skyline.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      # This also fires for a node that has left service discovery, or that only the other nodes cannot reach.
      - alert: SkylineMemberUnreachable
        expr: max by (job) (skyline_cluster_unreachable_nodes) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Members that do not report: {{ $value }}. 'skyline status' names them."

      - alert: SkylineRedundancyLost
        expr: max by (job) (skyline_cluster_degraded_partitions) > 0 or max by (job) (skyline_raft_rejoining_replicas) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Partitions lack a replica, so one more failure can stop their updates."

      - alert: SkylineZoneRedundancyLost
        expr: min by (job) (skyline_cluster_degraded_zones) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Zones lack their second evaluator, so a failure would delay answers. Add CPUs, memory or nodes."

      - alert: SkylineLeaderMissing
        expr: min by (job) (skyline_cluster_leaderless_partitions) > 0 or max by (job) (skyline_cluster_has_control_leader) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A partition or the control group has no leader. 'skyline status' names it."

      - alert: SkylineProblemListed
        expr: min by (job) (skyline_cluster_problems) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "'skyline status' lists a problem and its remedy."

      - alert: SkylineNodeWaiting
        expr: skyline_node_waiting == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no cluster to serve. Its log says why."

      - alert: SkylineAnswersStale
        expr: skyline_gateway_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not reach every partition, so its answers are stale."

      - alert: SkylineAnswersLate
        expr: >
          sum by (job) (rate(skyline_gateway_end_to_end_seconds_bucket{le=~"2|2.0"}[5m]))
          / sum by (job) (rate(skyline_gateway_end_to_end_seconds_count[5m])) < 0.99
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of updates take more than 2 s to reach the answers."

      - alert: SkylineWritersSlowed
        expr: >
          max by (job) (skyline_gateway_limited_writers) > 0
          or sum by (job) (rate(skyline_gateway_refusals_total{request="updates"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The cluster slows or refuses writers, because it cannot keep answers fresh at their rate."

      - alert: SkylineDiskErrors
        expr: increase(skyline_raft_disk_errors_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."

      - alert: SkylineClockDisagrees
        expr: skyline_clock_disagreement_seconds > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No majority agrees with the clock of {{ $labels.instance }}."

      - alert: SkylineBackupFailed
        expr: sum by (job) (increase(skyline_backups_total{outcome="failed"}[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A backup broke off in the last hour."

      - alert: SkylineBackupMissing
        expr: >
          sum by (job) (increase(skyline_backups_total{outcome="sent"}[26h])) == 0
          and count by (job) (skyline_build_info offset 26h)
        labels: { severity: critical }
        annotations:
          summary: "No gateway has sent a whole backup for 26 hours."

      - alert: SkylineCertificateExpiring
        expr: min by (job, certificate) (skyline_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.certificate }}.pem expires within 14 days."

      - alert: SkylineCredentialsNotReloaded
        expr: skyline_credentials_reload_failing == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still uses earlier tokens, keys or certificates. Its log says why."

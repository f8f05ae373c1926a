# For 'promtool test rules'. Each case has a sample every minute, and says exactly which alerts fire at its end.
rule_files: [../../../../config/alerts.yml]
tests:
  - name: a healthy cluster
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark"}', values: 1+0x90}
      - {series: tidemark_log_leader, values: 1+0x90}
      - {series: tidemark_log_members, values: 3+0x90}
      - {series: tidemark_log_size_bytes, values: 3e7+0x90}
      - {series: tidemark_cluster_zone_failures_survived, values: 1+0x90}
      - {series: tidemark_disk_free_bytes, values: 9e10+0x90}
      - {series: tidemark_disk_watermark_bytes, values: 2e9+0x90}
      - {series: tidemark_worker_stale_commits, values: 0+0x90}
      - {series: tidemark_archive_lag_seconds, values: 5+0x90}
      - {series: tidemark_archive_failing, values: 0+0x90}
      - {series: tidemark_archive_base_age_seconds, values: 0+60x90}
      - {series: tidemark_archive_gap_age_seconds, values: 1e9+0x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 90m, exp_samples: []}
  - name: failures of disks, zones, the log, commits and the archive
    interval: 1m
    input_series:
      - {series: tidemark_log_leader, values: 1+0x90}
      - {series: tidemark_log_members, values: 3 2+0x90}
      - {series: tidemark_log_size_bytes, values: 0+1e8x90}
      - {series: tidemark_cluster_zone_failures_survived, values: 1 0+0x90}
      - {series: tidemark_disk_free_bytes, values: 1e10-1e8x90}
      - {series: tidemark_disk_watermark_bytes, values: 2e9+0x90}
      - {series: tidemark_disk_refusing_writes, values: 1+0x90}
      - {series: tidemark_worker_stale_commits, values: 1+0x90}
      - {series: tidemark_archive_lag_seconds, values: 0+60x90}
      - {series: tidemark_archive_failing, values: 1+0x90}
      - {series: tidemark_archive_base_age_seconds, values: 1e9+0x90}
      - {series: tidemark_archive_gap_age_seconds, values: 0+60x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="TidemarkLogMemberMissing"}', value: 1}
          - {labels: '{alertname="TidemarkLogNotTruncated"}', value: 1}
          - {labels: '{alertname="TidemarkNoZoneFailureSurvived"}', value: 1}
          - {labels: '{alertname="TidemarkDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="TidemarkDiskFillsWithinADay"}', value: 1}
          - {labels: '{alertname="TidemarkRefusingWrites"}', value: 1}
          - {labels: '{alertname="TidemarkStaleCommit"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveBehind"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveFailing"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveBaseBackupOld"}', value: 1}
          - {labels: '{alertname="TidemarkArchiveGap"}', value: 1}

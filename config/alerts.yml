# Prometheus alert rules for Tidemark. Add this file to rule_files, and scrape /metrics of every node in a job named "tidemark".
# docs/operations.md has the procedures. With several clusters in one Prometheus, give each a "cluster" label.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or drain it."
      - alert: TidemarkNodeNotServing
        expr: tidemark_node_serving == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve. 'tidemark cluster status' gives the reason."
      - alert: TidemarkNoLogLeader
        expr: max by (cluster) (tidemark_log_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The log has no leader, so nothing commits. 'tidemark cluster status' names the nodes that it waits for."
      - alert: TidemarkLogMemberMissing
        expr: tidemark_log_members < 3 and tidemark_log_leader == 1 and max_over_time(tidemark_log_members[1d]) >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log has only {{ $value }} members, so another failure stops it. Restart or replace the missing replica."
      - alert: TidemarkSlowLogLeader
        expr: increase(tidemark_log_slow_leader_transfers_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gave up the log's leadership because it was slow. Check its CPU and network."
      - alert: TidemarkNoZoneFailureSurvived
        expr: max by (cluster) (tidemark_cluster_zone_failures_survived) == 0 and max by (cluster) (max_over_time(tidemark_cluster_zone_failures_survived[7d])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The failure of one more zone would stop the cluster. Restart or replace the nodes that are down."
      - alert: TidemarkWorkerStalled
        expr: max by (cluster) (tidemark_cluster_stalled_workers) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers make no progress. 'tidemark cluster status' names them; check their disks."
      - alert: TidemarkStaleCommit
        expr: tidemark_worker_stale_commits > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has applied a stale commit, so a table may have lost an update. See tidemark.stale_commits."
      - alert: TidemarkDiskSpaceLow
        expr: tidemark_disk_free_bytes < 2 * tidemark_disk_watermark_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B free, which is close to its watermark."
      - alert: TidemarkDiskFillsWithinADay
        expr: predict_linear(tidemark_disk_free_bytes[6h], 86400) < tidemark_disk_watermark_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At its current rate, the {{ $labels.role }} disk of {{ $labels.instance }} reaches its watermark within a day."
      - alert: TidemarkRefusingWrites
        expr: max by (cluster) (max_over_time(tidemark_disk_refusing_writes[1m])) == 1
        labels: {severity: critical}
        annotations:
          summary: "The disks are full, so writes that add data get 53100. Delete data, enlarge the disks or add workers."
      - alert: TidemarkWorkerOutOfSpace
        expr: tidemark_worker_partitions_out_of_space > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions do not fit on the disk of {{ $labels.instance }}, and have one replica less."
      - alert: TidemarkOldHistoryHold
        expr: tidemark_history_oldest_hold_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "A transaction, subscription or view on {{ $labels.instance }} has kept history for {{ $value | humanizeDuration }}. See pg_stat_activity."
      - alert: TidemarkLogNotTruncated
        expr: min_over_time(tidemark_log_size_bytes[15m]) > 4 * 1024 ^ 3
        labels: {severity: warning}
        annotations:
          summary: "The log on {{ $labels.instance }} stays above {{ $value | humanize1024 }}B. 'tidemark cluster status' says whether it waits for workers or for the archive."
      - alert: TidemarkArchiveBehind
        expr: min by (cluster) (tidemark_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive is more than a minute behind. Repair it before the log's disks force a gap; 'tidemark cluster status' gives the cause."
      - alert: TidemarkArchiveFailing
        expr: max by (cluster) (tidemark_archive_failing) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writes to the archive fail. 'tidemark cluster status' gives the cause."
      - alert: TidemarkArchiveGap
        expr: min by (cluster) (tidemark_archive_gap_age_seconds) < 86400
        labels: {severity: warning}
        annotations:
          summary: "The archived log has a gap that started {{ $value | humanizeDuration }} ago. 'tidemark backup list' shows which times can be restored."
      # This is also true while there is no base backup. Raise the bound if you raise archive-base-hours.
      - alert: TidemarkArchiveBaseBackupOld
        expr: min by (cluster) (tidemark_archive_base_age_seconds) > 26 * 3600
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "The archive has no recent base backup, so a restore is slow or impossible. 'tidemark cluster status' gives the cause."
      - alert: TidemarkSlotInvalidated
        expr: max by (cluster, slot) (tidemark_slot_invalidated) == 1
        labels: {severity: critical}
        annotations:
          summary: "Replication slot {{ $labels.slot }} is invalidated. Drop it, and let its consumer copy the tables again."
      - alert: TidemarkSlotBehind
        expr: max by (cluster, slot) (tidemark_slot_retained_bytes) > 2 ^ 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replication slot {{ $labels.slot }} keeps {{ $value | humanize1024 }}B of history on a worker. Start its consumer, or drop the slot."

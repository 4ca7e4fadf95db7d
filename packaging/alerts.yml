# Prometheus alert rules. They expect each node's /metrics to be scraped under the job "recant".
groups:
  - name: recant
    rules:
      - alert: RecantNodeDown
        expr: up{job="recant"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is down. One more loss may stop its shards."}
      - alert: RecantShardsLeaderless
        expr: recant_shards_leaderless > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} knows no leader for {{ $value }} shards. Run recant cluster status."}
      - alert: RecantControlLeaderless
        expr: recant_control_leaderless > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} knows no leader for the control group, so no lost node is replaced. Run recant cluster status."}
      - alert: RecantVouchNeeded
        expr: recant_replicas_awaiting_vouch > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has shards that wait for a node that is down, or beside a lost disk. Read recant cluster status. If the rebooted disks are intact, run recant cluster vouch --all."}
      - alert: RecantNodeFenced
        expr: recant_fenced > 0 or recant_salvage > 0 or recant_parted_peers > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} may hold writes that other nodes have gone on without. Keep its folder, and run recant cluster status."}
      - alert: RecantNodeFrozen
        expr: recant_frozen > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A recovery has left {{ $labels.instance }} frozen. Finish it with recant cluster recover."}
      - alert: RecantHistoryDiffers
        expr: increase(recant_chain_comparisons_total{result=~"diverged|disputed"}[1h]) > 0 or recant_diverged_histories > 0
        labels: {severity: page}
        annotations: {summary: "History on {{ $labels.instance }} differs from another replica's. Run recant verify."}
      - alert: RecantShardsDamaged
        expr: recant_shards_damaged > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards on {{ $labels.instance }} have not been repaired. Check its disk."}
      - alert: RecantDiskFilling
        expr: predict_linear(recant_disk_free_bytes[6h], 3 * 86400) < 2^30
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within three days."}
      - alert: RecantDiskNearlyFull
        expr: recant_disk_free_bytes < 5 * 2^30
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has under 5 GiB free, and refuses writes at 1 GiB."}
      - alert: RecantArchiveLostHistory
        expr: recant_archive_bundles_bad > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has found {{ $value }} bundles of the archive missing or altered. Run recant cluster status."}
      - alert: RecantArchiveFailing
        expr: recant_archive_failing > 0 or rate(recant_archive_read_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use the archive. Run recant cluster status."}
      - alert: RecantWritesFailing
        expr: |
          sum by (instance) (rate(recant_items_total{call=~"write|transact", code=~"unavailable|outcome_unknown"}[5m]))
            / sum by (instance) (rate(recant_items_total{call=~"write|transact"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the writes sent to {{ $labels.instance }} are failing."}
      - alert: RecantWritesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(recant_request_seconds_bucket{call=~"write|transact"}[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The slowest 1% of writes on {{ $labels.instance }} take over 500 ms."}
      - alert: RecantLeadersChurning
        expr: increase(recant_elections_won_total[30m]) > 50
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps winning and losing shards. Check the network and the disks."}
      - alert: RecantClockWrong
        expr: abs(recant_clock_offset_seconds) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is over 250 ms from the others'."}
      - alert: RecantTimeInDoubt
        expr: recant_clock_doubt_seconds > 0.01
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The time on {{ $labels.instance }} is in doubt by over 10 ms, so replies wait to keep changes in order."}
      - alert: RecantWaitingForTime
        expr: recant_clock_known == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} serves nothing until enough clocks agree. Its /readyz says why."}
      - alert: RecantCertificateExpiring
        expr: recant_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate that {{ $labels.instance }} shows to callers ends within 14 days."}
      - alert: RecantRevocationsStale
        expr: recant_signin_age_seconds > 60
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been unable to check for revoked tokens for a minute."}
      - alert: RecantCallerRunningAway
        expr: rate(recant_refusals_total{code="overloaded"}[5m]) > 1 or rate(recant_connections_shed_total[15m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is holding back a caller who is past its share."}
      - alert: RecantReplicasMissing
        expr: recant_shards_under_replicated > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards that {{ $labels.instance }} leads lack a replica. One more loss may stop them."}
      - alert: RecantHealingStuck
        expr: recant_shards_healing > 0 and delta(recant_history_missing_bytes[15m]) >= 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks history of {{ $value }} shards, and is fetching none."}
      - alert: RecantReplicasDoubtful
        expr: recant_replicas_doubtful > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }} are in doubt, and do not vote. Run recant cluster status."}
      - alert: RecantFollowerLagging
        expr: max by (job, follower) (recant_follower_lag_seconds) > 30
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.follower }} is over 30 s behind its leaders."}
      - alert: RecantApplyLagging
        expr: recant_apply_lag_seconds > 30
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} applies writes over 30 s after they commit, so it would be slow to take over."}
      - alert: RecantLogSyncsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(recant_log_sync_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The slowest 1% of log syncs on {{ $labels.instance }} take over 50 ms. Check its disk."}
      - alert: RecantRollbackStuck
        expr: max by (job, rollback) (recant_rollback_stalled_seconds) > 600
        labels: {severity: page}
        annotations: {summary: "Rollback {{ $labels.rollback }} has made no progress for 10 minutes."}
      - alert: RecantConflictsOpen
        expr: max by (job, rollback) (max_over_time(recant_conflicts_open[10m])) > 0
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "Rollback {{ $labels.rollback }} has had open conflicts for a day, and has {{ $value }} now."}
      - alert: RecantGuardBreached
        expr: sum by (job, guard, mode) (increase(recant_guard_breaches_total[10m])) > 0
        labels: {severity: page}
        annotations: {summary: "Writes have breached the guard {{ $labels.guard }}. `recant guard list` shows whose."}
      - alert: RecantBackupOld
        expr: time() - max by (job) (recant_last_backup_timestamp_seconds) > 26 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "No backup has finished for 26 hours."}
      - alert: RecantStandbyBehind
        expr: max by (job) (recant_standby_lag_seconds) > 10
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The standby is down or over 10 s behind, so the loss of the region would lose more than that."}
      - alert: RecantDependsOnBackup
        # A node that is down, or still loading, has not said that it can do without.
        expr: >-
          sum by (job) (max_over_time(recant_archive_uncopied_bytes[5m])) > 0
          or (sum by (job) (max_over_time(recant_archive_uncopied_bytes[7d])) > 0 and on (job) up == 0)
        labels: {severity: ticket}
        annotations: {summary: "Some history is only in the backup that the cluster was restored from. Keep that place, and see that the cluster has an archive."}
      - alert: RecantArchiveBehind
        expr: recant_archive_overdue_seconds > 3600 and delta(recant_archive_overdue_seconds[30m]) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "History on {{ $labels.instance }} is over an hour late for the archive, and falling further behind."}

# Run with: promtool test rules packaging/alerts_test.yml
# In each case n1 is in trouble, and n2 is not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="recant", instance="n1"}', values: '0x20'}
      - {series: 'up{job="recant", instance="n2"}', values: '1 1 1 1 1 1 1 1 1 0 0'}
    alert_rule_test:
      - alertname: RecantNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, job: recant, severity: page}
            exp_annotations: {summary: "n1 is down. One more loss may stop its shards."}
  - interval: 1m
    input_series:
      - {series: 'recant_shards_leaderless{instance="n1"}', values: '43x20'}
      - {series: 'recant_shards_leaderless{instance="n2"}', values: '0x9 43'}
    alert_rule_test:
      - alertname: RecantShardsLeaderless
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "n1 knows no leader for 43 shards. Run recant cluster status."}
  - interval: 1m
    input_series:
      - {series: 'recant_control_leaderless{instance="n1"}', values: '1x20'}
      - {series: 'recant_control_leaderless{instance="n2"}', values: '0x9 1'}
    alert_rule_test:
      - alertname: RecantControlLeaderless
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "n1 knows no leader for the control group, so no lost node is replaced. Run recant cluster status."}
  - interval: 1m
    input_series:
      - {series: 'recant_chain_comparisons_total{instance="n1", result="diverged"}', values: '0 0 1x20'}
      - {series: 'recant_chain_comparisons_total{instance="n2", result="agreed"}', values: '0+5x20'}
    alert_rule_test:
      - alertname: RecantHistoryDiffers
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, result: diverged, severity: page}
            exp_annotations: {summary: "History on n1 differs from another replica's. Run recant verify."}
  - interval: 1m
    input_series:
      - {series: 'recant_chain_comparisons_total{instance="n1", result="diverged"}', values: '1x100'}
      - {series: 'recant_diverged_histories{instance="n1"}', values: '1x100'}
      - {series: 'recant_diverged_histories{instance="n2"}', values: '0x100'}
    alert_rule_test:
      - alertname: RecantHistoryDiffers
        eval_time: 90m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "History on n1 differs from another replica's. Run recant verify."}
  - interval: 1m
    input_series:
      - {series: 'recant_shards_damaged{instance="n1"}', values: '43x20'}
      - {series: 'recant_shards_damaged{instance="n2"}', values: '0x9 43x10'}
    alert_rule_test:
      - alertname: RecantShardsDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "43 shards on n1 have not been repaired. Check its disk."}
  - interval: 1m
    input_series:
      - {series: 'recant_disk_free_bytes{instance="n1"}', values: '1e12-1e9x120'}
      - {series: 'recant_disk_free_bytes{instance="n2"}', values: '1e12-1e7x120'}
    alert_rule_test:
      - alertname: RecantDiskFilling
        eval_time: 2h
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The disk of n1 will be full within three days."}
  - interval: 1m
    input_series:
      - {series: 'recant_disk_free_bytes{instance="n1"}', values: '4e9x20'}
      - {series: 'recant_disk_free_bytes{instance="n2"}', values: '6e9x20'}
    alert_rule_test:
      - alertname: RecantDiskNearlyFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "n1 has under 5 GiB free, and refuses writes at 1 GiB."}
  - interval: 1m
    input_series:
      - {series: 'recant_items_total{instance="n1", call="write", code="ok"}', values: '0+900x20'}
      - {series: 'recant_items_total{instance="n1", call="write", code="unavailable"}', values: '0+100x20'}
      - {series: 'recant_items_total{instance="n2", call="write", code="version_mismatch"}', values: '0+100x20'}
      - {series: 'recant_items_total{instance="n3", call="transact", code="unavailable"}', values: '0+100x20'}
    alert_rule_test:
      - alertname: RecantWritesFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "Over 1% of the writes sent to n1 are failing."}
          - exp_labels: {instance: n3, severity: page}
            exp_annotations: {summary: "Over 1% of the writes sent to n3 are failing."}
  - interval: 1m
    input_series:
      - {series: 'recant_request_seconds_bucket{instance="n1", call="write", le="0.5"}', values: '0+90x20'}
      - {series: 'recant_request_seconds_bucket{instance="n1", call="write", le="1"}', values: '0+100x20'}
      - {series: 'recant_request_seconds_bucket{instance="n1", call="write", le="+Inf"}', values: '0+100x20'}
      - {series: 'recant_request_seconds_bucket{instance="n2", call="transact", le="0.5"}', values: '0+90x20'}
      - {series: 'recant_request_seconds_bucket{instance="n2", call="transact", le="1"}', values: '0+100x20'}
      - {series: 'recant_request_seconds_bucket{instance="n2", call="transact", le="+Inf"}', values: '0+100x20'}
    alert_rule_test:
      - alertname: RecantWritesSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The slowest 1% of writes on n1 take over 500 ms."}
          - exp_labels: {instance: n2, severity: ticket}
            exp_annotations: {summary: "The slowest 1% of writes on n2 take over 500 ms."}
  - interval: 1m
    input_series:
      - {series: 'recant_elections_won_total{instance="n1"}', values: '0+4x30'}
      - {series: 'recant_elections_won_total{instance="n2"}', values: '0 12x29'}
    alert_rule_test:
      - alertname: RecantLeadersChurning
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 keeps winning and losing shards. Check the network and the disks."}
  - interval: 1m
    input_series:
      - {series: 'recant_clock_offset_seconds{instance="n1"}', values: '-0.5x20'}
      - {series: 'recant_clock_offset_seconds{instance="n2"}', values: '0.01x20'}
    alert_rule_test:
      - alertname: RecantClockWrong
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The clock of n1 is over 250 ms from the others'."}
  - interval: 1m
    input_series:
      - {series: 'recant_clock_doubt_seconds{instance="n1"}', values: '0.011x5'}
      - {series: 'recant_clock_doubt_seconds{instance="n2"}', values: '0.009x5'}
      - {series: 'recant_clock_known{instance="n1"}', values: '1x5'}
      - {series: 'recant_clock_known{instance="n3"}', values: '0x5'}
      - {series: 'recant_certificate_expiry_timestamp_seconds{instance="n1"}', values: '1000000x5'}
      - {series: 'recant_certificate_expiry_timestamp_seconds{instance="n2"}', values: '2000000x5'}
    alert_rule_test:
      - alertname: RecantCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The certificate that n1 shows to callers ends within 14 days."}
      - alertname: RecantTimeInDoubt
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The time on n1 is in doubt by over 10 ms, so replies wait to keep changes in order."}
      - alertname: RecantWaitingForTime
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: n3, severity: page}
            exp_annotations: {summary: "n3 serves nothing until enough clocks agree. Its /readyz says why."}
  - interval: 1m
    input_series:
      - {series: 'recant_signin_age_seconds{instance="n1"}', values: '0+60x5'}
      - {series: 'recant_signin_age_seconds{instance="n2"}', values: '1x5'}
    alert_rule_test:
      - alertname: RecantRevocationsStale
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 has been unable to check for revoked tokens for a minute."}
  - interval: 1m
    input_series:
      - {series: 'recant_connections_shed_total{instance="n1"}', values: '0+1x20'}
      - {series: 'recant_refusals_total{instance="n2", code="unauthenticated"}', values: '0+600x20'}
    alert_rule_test:
      - alertname: RecantCallerRunningAway
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 is holding back a caller who is past its share."}
  - interval: 1m
    input_series:
      - {series: 'recant_replicas_awaiting_vouch{instance="n1"}', values: '0 7'}
      - {series: 'recant_replicas_awaiting_vouch{instance="n2"}', values: '7 0'}
    alert_rule_test:
      - alertname: RecantVouchNeeded
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "n1 has shards that wait for a node that is down, or beside a lost disk. Read recant cluster status. If the rebooted disks are intact, run recant cluster vouch --all."}
  - interval: 1m
    input_series:
      - {series: 'recant_fenced{instance="n1"}', values: '0 1 1'}
      - {series: 'recant_fenced{instance="n2"}', values: '0 0 1'}
      - {series: 'recant_frozen{instance="n3"}', values: '0 1 1'}
    alert_rule_test:
      - alertname: RecantNodeFenced
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "n1 may hold writes that other nodes have gone on without. Keep its folder, and run recant cluster status."}
      - alertname: RecantNodeFrozen
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: n3, severity: page}
            exp_annotations: {summary: "A recovery has left n3 frozen. Finish it with recant cluster recover."}
  - interval: 1m
    input_series:
      - {series: 'recant_archive_bundles_bad{instance="n1"}', values: '0x9 2x20'}
      - {series: 'recant_archive_bundles_bad{instance="n2"}', values: '0x30'}
      - {series: 'recant_archive_failing{instance="n1"}', values: '1x30'}
      - {series: 'recant_archive_failing{instance="n2"}', values: '0x14 1x15'}
    alert_rule_test:
      - alertname: RecantArchiveLostHistory
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "n1 has found 2 bundles of the archive missing or altered. Run recant cluster status."}
      - alertname: RecantArchiveFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 cannot use the archive. Run recant cluster status."}
  - interval: 1m
    input_series:
      - {series: 'recant_shards_under_replicated{instance="n1"}', values: '86x20'}
      - {series: 'recant_shards_under_replicated{instance="n2"}', values: '86x6 0x14'}
    alert_rule_test:
      - alertname: RecantReplicasMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "86 shards that n1 leads lack a replica. One more loss may stop them."}
  - interval: 1m
    input_series:
      - {series: 'recant_shards_healing{instance="n1"}', values: '86x40'}
      - {series: 'recant_history_missing_bytes{instance="n1"}', values: '1e9x40'}
      - {series: 'recant_shards_healing{instance="n2"}', values: '86x40'}
      - {series: 'recant_history_missing_bytes{instance="n2"}', values: '1e9-1e6x40'}
    alert_rule_test:
      - alertname: RecantHealingStuck
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 lacks history of 86 shards, and is fetching none."}
  - interval: 1m
    input_series:
      - {series: 'recant_replicas_doubtful{instance="n1"}', values: '6x10'}
      - {series: 'recant_replicas_doubtful{instance="n2"}', values: '0x9 6'}
    alert_rule_test:
      - alertname: RecantReplicasDoubtful
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "6 replicas on n1 are in doubt, and do not vote. Run recant cluster status."}
  - interval: 1m
    input_series:
      - {series: 'recant_follower_lag_seconds{instance="n2", follower="n1"}', values: '0+60x10'}
      - {series: 'recant_follower_lag_seconds{instance="n3", follower="n1"}', values: '0+60x10'}
      - {series: 'recant_follower_lag_seconds{instance="n3", follower="n2"}', values: '0.5x9 40'}
    alert_rule_test:
      - alertname: RecantFollowerLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {follower: n1, severity: ticket}
            exp_annotations: {summary: "n1 is over 30 s behind its leaders."}
  - interval: 1m
    input_series:
      - {series: 'recant_apply_lag_seconds{instance="n1"}', values: '45x10'}
      - {series: 'recant_apply_lag_seconds{instance="n2"}', values: '0.5x10'}
    alert_rule_test:
      - alertname: RecantApplyLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 applies writes over 30 s after they commit, so it would be slow to take over."}
  - interval: 1m
    input_series:
      - {series: 'recant_log_sync_seconds_bucket{instance="n1", le="0.05"}', values: '0+900x20'}
      - {series: 'recant_log_sync_seconds_bucket{instance="n1", le="0.25"}', values: '0+1000x20'}
      - {series: 'recant_log_sync_seconds_bucket{instance="n1", le="+Inf"}', values: '0+1000x20'}
      - {series: 'recant_log_sync_seconds_bucket{instance="n2", le="0.05"}', values: '0+999x20'}
      - {series: 'recant_log_sync_seconds_bucket{instance="n2", le="0.25"}', values: '0+1000x20'}
      - {series: 'recant_log_sync_seconds_bucket{instance="n2", le="+Inf"}', values: '0+1000x20'}
    alert_rule_test:
      - alertname: RecantLogSyncsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The slowest 1% of log syncs on n1 take over 50 ms. Check its disk."}
  - interval: 1m
    input_series:
      - {series: 'recant_rollback_stalled_seconds{instance="n1", rollback="r1"}', values: '0+60x20'}
      - {series: 'recant_rollback_stalled_seconds{instance="n1", rollback="r2"}', values: '15x20'}
    alert_rule_test:
      - alertname: RecantRollbackStuck
        eval_time: 20m
        exp_alerts:
          - exp_labels: {rollback: r1, severity: page}
            exp_annotations: {summary: "Rollback r1 has made no progress for 10 minutes."}
  - interval: 1m
    input_series:
      - {series: 'recant_conflicts_open{instance="n1", rollback="r1"}', values: '40x600 stale'}
      - {series: 'recant_conflicts_open{instance="n2", rollback="r1"}', values: '_x604 40x900'}
      - {series: 'recant_conflicts_open{instance="n1", rollback="r2"}', values: '40x600 stale'}
    alert_rule_test:
      - alertname: RecantConflictsOpen
        eval_time: 25h
        exp_alerts:
          - exp_labels: {rollback: r1, severity: ticket}
            exp_annotations: {summary: "Rollback r1 has had open conflicts for a day, and has 40 now."}
  - interval: 1m
    input_series:
      - {series: 'recant_last_backup_timestamp_seconds{job="old", instance="n1"}', values: '60x1700'}
      - {series: 'recant_last_backup_timestamp_seconds{job="new", instance="n2"}', values: '0+60x1700'}
      - {series: 'recant_last_backup_timestamp_seconds{job="new", instance="n3"}', values: '0x1700'}
    alert_rule_test:
      - alertname: RecantBackupOld
        eval_time: 27h
        exp_alerts:
          - exp_labels: {job: old, severity: ticket}
            exp_annotations: {summary: "No backup has finished for 26 hours."}
  - interval: 1m
    input_series:
      - {series: 'recant_archive_overdue_seconds{instance="n1"}', values: '0+60x120'}
      - {series: 'recant_archive_overdue_seconds{instance="n2"}', values: '1e6-600x120'}
    alert_rule_test:
      - alertname: RecantArchiveBehind
        eval_time: 2h
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "History on n1 is over an hour late for the archive, and falling further behind."}
  - interval: 1m
    input_series:
      - {series: 'recant_archive_uncopied_bytes{job="copying",instance="n1"}', values: '9e9-1e8x30'}
      - {series: 'recant_archive_uncopied_bytes{job="copying",instance="n2"}', values: '0x30'}
      - {series: 'recant_archive_uncopied_bytes{job="done",instance="n1"}', values: '9e9x10 0x20'}
      - {series: 'up{job="done",instance="n1"}', values: '1x30'}
      - {series: 'recant_archive_uncopied_bytes{job="silent",instance="n1"}', values: '9e9x10 stale'}
      - {series: 'up{job="silent",instance="n1"}', values: '1x10 0x20'}
    alert_rule_test:
      - alertname: RecantDependsOnBackup
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: copying, severity: ticket}
            exp_annotations: {summary: "Some history is only in the backup that the cluster was restored from. Keep that place, and see that the cluster has an archive."}
          - exp_labels: {job: silent, severity: ticket}
            exp_annotations: {summary: "Some history is only in the backup that the cluster was restored from. Keep that place, and see that the cluster has an archive."}
  - interval: 1m
    input_series:
      - {series: 'recant_guard_breaches_total{instance="n1", guard="ratio", mode="suspend"}', values: '0x20 1x5'}
      - {series: 'recant_guard_breaches_total{instance="n1", guard="old", mode="warn"}', values: '7x25'}
    alert_rule_test:
      - alertname: RecantGuardBreached
        eval_time: 23m
        exp_alerts:
          - exp_labels: {guard: ratio, mode: suspend, severity: page}
            exp_annotations: {summary: "Writes have breached the guard ratio. `recant guard list` shows whose."}
  - interval: 1m
    input_series:
      - {series: 'recant_standby_lag_seconds{job="down",instance="n1"}', values: '0+60x10'}
      - {series: 'recant_standby_lag_seconds{job="down",instance="n2"}', values: '0x10'}
      - {series: 'recant_standby_lag_seconds{job="blip",instance="n1"}', values: '0.2 0.2 0.2 0.2 30 0.2'}
    alert_rule_test:
      - alertname: RecantStandbyBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: down, severity: ticket}
            exp_annotations: {summary: "The standby is down or over 10 s behind, so the loss of the region would lose more than that."}

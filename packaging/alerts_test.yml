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
    alert_rule_test:
      - alertname: RecantWritesFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: "Over 1% of the writes sent to n1 are failing."}
  - interval: 1m
    input_series:
      - {series: 'recant_request_seconds_bucket{instance="n1", call="write", le="0.5"}', values: '0+90x20'}
      - {series: 'recant_request_seconds_bucket{instance="n1", call="write", le="1"}', values: '0+100x20'}
      - {series: 'recant_request_seconds_bucket{instance="n1", call="write", le="+Inf"}', values: '0+100x20'}
    alert_rule_test:
      - alertname: RecantWritesSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: "The slowest 1% of writes on n1 take over 500 ms."}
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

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
      - alert: RecantHistoryDiffers
        expr: increase(recant_chain_comparisons_total{result=~"diverged|disputed"}[1h]) > 0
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
      - alert: RecantWritesFailing
        expr: |
          sum by (instance) (rate(recant_items_total{call="write", code=~"unavailable|outcome_unknown"}[5m]))
            / sum by (instance) (rate(recant_items_total{call="write"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the writes sent to {{ $labels.instance }} are failing."}
      - alert: RecantWritesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(recant_request_seconds_bucket{call="write"}[5m]))) > 0.5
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
      - alert: RecantRevocationsStale
        expr: recant_signin_age_seconds > 60
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been unable to check for revoked tokens for a minute."}
      - alert: RecantCallerRunningAway
        expr: rate(recant_refusals_total{code="overloaded"}[5m]) > 1 or rate(recant_connections_shed_total[15m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is holding back a caller who is past its share."}

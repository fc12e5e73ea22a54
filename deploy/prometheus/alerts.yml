# Every compute server reports the state of the whole pool, so those rules aggregate by job.
# docs/operations/monitoring.md has the action for each alert.
# A rate needs two samples, so each rule falls back on the last two if a minute has only one.
groups:
  - name: farleaf
    rules:
      - alert: FarleafPoolUnreachable
        expr: max by (job) (farleaf_pool_up) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No compute server gets an answer from a memory server.

      - alert: FarleafPoolStopped
        expr: max by (job) (farleaf_pool_stopped) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The pool serves no key until its servers return or `farleaf recover` has run.

      - alert: FarleafKeyRangesLost
        expr: max by (job) (farleaf_pool_lost_ranges) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} key ranges are lost. Restore them, and then accept the loss."

      - alert: FarleafShardsDegraded
        expr: max by (job) (farleaf_pool_degraded_shards) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards have only one copy. Restart the lost server, or add one."

      - alert: FarleafNoReserve
        expr: min by (job) (farleaf_pool_has_reserve) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The pool has no room to copy the shards of the next lost server.

      - alert: FarleafZoneCritical
        expr: max by (job) (farleaf_pool_critical_zones) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The loss of a zone would stop reads or writes. `farleaf status` names it.

      - alert: FarleafPoolNearlyFull
        expr: max by (job) (farleaf_pool_used_bytes / farleaf_pool_capacity_bytes) > 0.85
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The pool is {{ $value | humanizePercentage }} full. Delete keys, or add a server.

      - alert: FarleafMemoryServerNotUp
        expr: max by (job, address) (farleaf_pool_member_state{state=~"slow|unreachable|restarted|evicted"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The memory server {{ $labels.address }} is slow, unreachable or evicted.

      - alert: FarleafLinkSlow
        expr: |
          sum by (job, address) (rate(farleaf_link_round_trip_seconds_total[1m]) or irate(farleaf_link_round_trip_seconds_total[5m]))
            / sum by (job, address) (rate(farleaf_link_frames_total[1m]) or irate(farleaf_link_frames_total[5m])) > 0.03
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The round trip to {{ $labels.address }} is {{ $value | humanizeDuration }}.

      - alert: FarleafDiskSlow
        expr: |
          histogram_quantile(0.99, rate(farleaf_memory_log_sync_seconds_bucket[1m]) or irate(farleaf_memory_log_sync_seconds_bucket[5m])) > 0.05
            or farleaf_memory_log_used_bytes / farleaf_memory_log_limit_bytes > 0.9
            or max_over_time(farleaf_memory_write_rate_limit_bytes[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} does not keep up with the writes.

      - alert: FarleafComputeServerNotReady
        expr: farleaf_ready_workers < farleaf_workers
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A thread of {{ $labels.instance }} has no lease. Check its links to each memory server.

      - alert: FarleafOperationsFail
        expr: |
          sum by (job) (rate(farleaf_operation_failures_total{code!="ERR"}[1m]) or irate(farleaf_operation_failures_total{code!="ERR"}[5m]))
            / sum by (job) (rate(farleaf_operation_seconds_count[1m]) or irate(farleaf_operation_seconds_count[5m])) > 0.001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the operations fail."

      - alert: FarleafNoComputeServer
        expr: |
          absent(farleaf_workers)
            or (group by (job) (max_over_time(farleaf_workers[1d])) unless group by (job) (farleaf_workers))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No compute server of a pool reports metrics, so its other alerts cannot fire.

# The alerts at the default scrape interval of Prometheus, and with two pools.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 1m
    input_series:
      - { series: 'farleaf_workers{job="lost"}', values: 1x3 stale }
      - { series: 'farleaf_workers{job="slow"}', values: 1x20 }
      - { series: 'farleaf_operation_failures_total{job="slow",code="TRYAGAIN"}', values: 0+60x20 }
      - { series: 'farleaf_operation_seconds_count{job="slow"}', values: 0+600x20 }
      - { series: 'farleaf_link_round_trip_seconds_total{job="slow"}', values: 0+60x20 }
      - { series: 'farleaf_link_frames_total{job="slow"}', values: 0+600x20 }
      - { series: 'farleaf_memory_log_sync_seconds_bucket{job="slow",le="0.1"}', values: 0x20 }
      - { series: 'farleaf_memory_log_sync_seconds_bucket{job="slow",le="1"}', values: 0+60x20 }
      - { series: 'farleaf_memory_log_sync_seconds_bucket{job="slow",le="+Inf"}', values: 0+60x20 }
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 10m30s
        exp_samples:
          - { labels: '{alertname="FarleafNoComputeServer",job="lost"}', value: 1 }
          - { labels: '{alertname="FarleafOperationsFail",job="slow"}', value: 1 }
          - { labels: '{alertname="FarleafLinkSlow",job="slow"}', value: 1 }
          - { labels: '{alertname="FarleafDiskSlow",job="slow"}', value: 1 }

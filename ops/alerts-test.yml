# For `promtool test rules`: the alerts that take too long to wait for on a live cluster.
rule_files: [alerts.yml]
tests:
  - name: the cold tier's alerts fire for lasting trouble, and not for a blip or where there is no cold tier
    interval: 1m
    input_series:
      - {series: 'kestrel_sealed_end{instance="none"}', values: 1000000000+1000000000x20}
      - {series: 'kestrel_cold_end{instance="none"}', values: 0+0x20}
      - {series: 'kestrel_cold_failures_total{instance="none"}', values: 0+0x20}
      - {series: 'kestrel_sealed_end{instance="blip"}', values: 1000000000+1000000000x20}
      - {series: 'kestrel_cold_end{instance="blip"}', values: 500000000+1000000000x20}
      - {series: 'kestrel_cold_failures_total{instance="blip"}', values: 0+0x18 7 7}
      - {series: 'kestrel_sealed_end{instance="down"}', values: 1000000000+1000000000x20}
      - {series: 'kestrel_cold_end{instance="down"}', values: 500000000+0x20}
      - {series: 'kestrel_cold_failures_total{instance="down"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KestrelColdTierFailing", instance="down"}', value: 1}
          - {labels: '{alertname="KestrelColdTierBehind", instance="down"}', value: 1}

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
      - {series: 'kestrel_cold_store_awaits_claim{instance="blip"}', values: 0+0x18 1 1}
      - {series: 'kestrel_cold_store_awaits_claim{instance="restored"}', values: 1+0x20}
      - {series: 'kestrel_cold_wait_seconds{instance="blip"}', values: 19+0x18 70 130}
      - {series: 'kestrel_cold_wait_seconds{instance="down"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KestrelColdTierFailing", instance="down"}', value: 1}
          - {labels: '{alertname="KestrelColdStoreAwaitsClaim", instance="restored"}', value: 1}
          - {labels: '{alertname="KestrelColdTierStale", instance="down"}', value: 1}
          - {labels: '{alertname="KestrelColdTierBehind", instance="down"}', value: 1}

  - name: a node that is cut off, a leader that awaits the cold tier and a forged segment raise alerts, and an election does not
    interval: 1m
    input_series:
      - {series: 'kestrel_role{cluster="c", instance="leader", role="leader"}', values: 1+0x5}
      - {series: 'kestrel_awaiting_cold_check{cluster="c", instance="leader"}', values: 1+0x5}
      - {series: 'kestrel_leader{cluster="c", instance="cut"}', values: -1+0x5}
      - {series: 'kestrel_leader{cluster="c", instance="voting"}', values: 0+0x4 -1}
      - {series: 'kestrel_forged_segments_total{cluster="c", instance="forged"}', values: 0 0 1 1 1 1}
      - {series: 'kestrel_failed_opens_total{cluster="c", instance="shut"}', values: 0 0 1 1 1 1}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KestrelAwaitingColdTier", instance="leader"}', value: 1}
          - {labels: '{alertname="KestrelNodeCutOff", instance="cut"}', value: 1}
          - {labels: '{alertname="KestrelSegmentForged", instance="forged"}', value: 1}
          - {labels: '{alertname="KestrelFileCannotBeOpened", instance="shut"}', value: 1}

  - name: what a node counts before its first scrape raises an alert, and an old count does not
    interval: 1m
    input_series:
      - {series: 'kestrel_damaged_strides_total{instance="long-down"}', values: 0+0x9 _x70 1+0x20}
      - {series: 'kestrel_forged_segments_total{instance="long-down"}', values: 0+0x9 _x70 1+0x20}
      - {series: 'kestrel_damaged_strides_total{instance="restarted"}', values: 1+0x90}
      - {series: 'kestrel_refused_for_room_total{instance="restarted"}', values: _x90 5}
      - {series: 'kestrel_uptime_seconds{instance="restarted"}', values: 9000+60x89 20}
      - {series: 'kestrel_damaged_strides_total{instance="old"}', values: 1+0x90}
      - {series: 'kestrel_refused_for_room_total{instance="old"}', values: 5+0x90}
      - {series: 'kestrel_uptime_seconds{instance="old"}', values: 9000+60x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="KestrelArchiveDamaged", instance="long-down"}', value: 1}
          - {labels: '{alertname="KestrelSegmentForged", instance="long-down"}', value: 1}
          - {labels: '{alertname="KestrelArchiveDamaged", instance="restarted"}', value: 1}
          - {labels: '{alertname="KestrelRefusingForRoom", instance="restarted"}', value: 1}

  - name: a twin that is shut out raises an alert
    interval: 1m
    input_series:
      - {series: 'kestrel_twins_shut_out_total{instance="leader"}', values: 0 0 1 1}
      - {series: 'kestrel_twins_shut_out_total{instance="follower"}', values: 0+0x3}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KestrelTwinShutOut", instance="leader"}', value: 1}

  - name: a rollback that is reported before a restarted leader's first scrape raises an alert
    interval: 1m
    input_series:
      - {series: 'kestrel_rollbacks_reported_total{instance="leader"}', values: 0 0 _ 1}
      - {series: 'kestrel_rollbacks_reported_total{instance="follower"}', values: 0+0x3}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KestrelRollbackReported", instance="leader"}', value: 1}

  - name: damage in a cold store pages while it lasts, and warns once it is mended
    interval: 1m
    input_series:
      - {series: 'kestrel_cold_damaged_segments{instance="lost"}', values: 0 0 1 1 1 1}
      - {series: 'kestrel_cold_copies_mended_total{instance="lost"}', values: 0+0x5}
      - {series: 'kestrel_cold_damaged_segments{instance="mended"}', values: 0 0 1 0 0 0}
      - {series: 'kestrel_cold_copies_mended_total{instance="mended"}', values: 0 0 0 1 1 1}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"KestrelCold.*"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KestrelColdStoreDamaged", instance="lost"}', value: 1}
          - {labels: '{alertname="KestrelColdStoreMended", instance="mended"}', value: 1}

  - name: late expiry raises an alert once it is a day overdue or threatens the room, and so do uncertain timestamps
    interval: 1m
    input_series:
      - {series: 'kestrel_expiry_overdue_seconds{instance="overdue"}', values: 90000+60x30}
      - {series: 'kestrel_expiry_delay_seconds{instance="filling"}', values: 30000+0x30}
      - {series: 'kestrel_archive_room_bytes{instance="filling"}', values: 5000-1x30}
      - {series: 'kestrel_expiry_delay_seconds{instance="roomy"}', values: 30000+0x30}
      - {series: 'kestrel_expiry_overdue_seconds{instance="roomy"}', values: 0+60x30}
      - {series: 'kestrel_archive_room_bytes{instance="roomy"}', values: 50000-1x30}
      - {series: 'kestrel_timestamps_uncertain{instance="leader"}', values: 1+0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KestrelExpiryOverdue", instance="overdue"}', value: 1}
          - {labels: '{alertname="KestrelLateExpiryFillsDisk", instance="filling"}', value: 1}
          - {labels: '{alertname="KestrelTimestampsUncertain", instance="leader"}', value: 1}

  - name: two slow requests in a hundred raise an alert, and one in a thousand, a single stall or an idle node does not
    interval: 15s
    input_series:
      - {series: 'kestrel_request_duration_seconds_bucket{instance="slow", le="0.002"}', values: 0+980x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="slow", le="0.02"}', values: 0+980x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="slow", le="0.05"}', values: 0+1000x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="slow", le="+Inf"}', values: 0+1000x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="fine", le="0.002"}', values: 0+999x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="fine", le="0.02"}', values: 0+999x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="fine", le="0.05"}', values: 0+1000x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="fine", le="+Inf"}', values: 0+1000x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="stall", le="0.002"}', values: 0+1000x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="stall", le="0.02"}', values: 0+1000x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="stall", le="0.05"}', values: 0+1000x17 19000+1000x6}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="stall", le="+Inf"}', values: 0+1000x17 19000+1000x6}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="idle", le="0.002"}', values: 0+0x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="idle", le="0.02"}', values: 0+0x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="idle", le="0.05"}', values: 0+0x24}
      - {series: 'kestrel_request_duration_seconds_bucket{instance="idle", le="+Inf"}', values: 0+0x24}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KestrelSlowRequests", instance="slow"}', value: 1}

  - name: a standby that stays over a second behind raises an alert, and one that is only far away does not
    interval: 15s
    input_series:
      - {series: 'kestrel_standby_lag_seconds{instance="behind"}', values: 0+15x8}
      - {series: 'kestrel_standby_lag_seconds{instance="far"}', values: 0.09+0x8}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KestrelStandbyLags", instance="behind"}', value: 1}

  - name: a reader that hangs and a lasting bottleneck raise alerts, and a burst does not
    interval: 1m
    input_series:
      - {series: 'kestrel_slowest_reader_lag_seconds{instance="hung"}', values: 0+60x20}
      - {series: 'kestrel_slowest_reader_lag_seconds{instance="level"}', values: 0.01+0x20}
      - {series: 'kestrel_bottleneck{instance="flooded", resource="disk"}', values: 1+0x20}
      - {series: 'kestrel_bottleneck{instance="burst", resource="disk"}', values: 0+0x19 1}
      - {series: 'kestrel_bottleneck{instance="idle", resource="none"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KestrelSubscribersBehind", instance="hung"}', value: 1}
          - {labels: '{alertname="KestrelPublishersHeldBack", instance="flooded"}', value: 1}

  - name: a table of clients that is four fifths full raises an alert
    interval: 1m
    input_series:
      - {series: 'kestrel_client_ids{instance="crowded"}', values: 23000+0x2}
      - {series: 'kestrel_client_ids_left{instance="crowded"}', values: 5672+0x2}
      - {series: 'kestrel_client_ids{instance="roomy"}', values: 4000+0x2}
      - {series: 'kestrel_client_ids_left{instance="roomy"}', values: 24672+0x2}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KestrelClientIdsRunningOut", instance="crowded"}', value: 1}

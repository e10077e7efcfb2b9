# `page` means that publishing has stopped or soon will. Each `runbook` names a procedure in the release.
#
# increase() does not see what a process counted before its first scrape. So a rule about a single event also fires for a
# counter above 0 whose series is new, or whose process has just started.
groups:
  - name: kestrel
    rules:
      - alert: KestrelNoLeader
        expr: |
          count by (cluster) (up{job="kestrel", kind="node"})
            unless count by (cluster) (kestrel_role{role="leader"} == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} has no leader, so nothing is sequenced. `kestrel status` says what it waits for."
          runbook: "docs/runbook.md#no-leader"

      - alert: KestrelAwaitingColdTier
        expr: kestrel_awaiting_cold_check == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} takes no messages until the cold tier answers."
          runbook: "docs/recovery.md#after-a-total-power-loss"

      - alert: KestrelRefusingForRoom
        expr: |
          increase(kestrel_refused_for_room_total[1m]) > 0
            or (kestrel_refused_for_room_total > 0 and kestrel_uptime_seconds < 60)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses messages for lack of room."
          runbook: "docs/runbook.md#a-full-disk"

      - alert: KestrelArchiveFullWithinAnHour
        expr: predict_linear(kestrel_archive_room_bytes{kind="node"}[10m], 3600) <= 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "At this rate {{ $labels.instance }} has no room within an hour."
          runbook: "docs/runbook.md#a-full-disk"

      - alert: KestrelExpiryOverdue
        expr: kestrel_expiry_overdue_seconds > 24 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps messages {{ $value | humanizeDuration }} past their retention. Run the `kestrel expire --before` that `kestrel status` prints."
          runbook: "docs/runbook.md#expiry-is-late"

      - alert: KestrelLateExpiryFillsDisk
        expr: predict_linear(kestrel_archive_room_bytes[6h], 7 * 24 * 3600) <= 0 and kestrel_expiry_delay_seconds > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Expiry is late, and {{ $labels.instance }} may be full within a week. Add space, or run the `kestrel expire --before` that `kestrel status` prints."
          runbook: "docs/runbook.md#expiry-is-late"

      - alert: KestrelTimestampsUncertain
        expr: kestrel_timestamps_uncertain == 1
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "No majority of clocks agrees with the timestamps of {{ $labels.instance }}."
          runbook: "docs/runbook.md#a-wrong-clock"

      - alert: KestrelStandbyLags
        expr: kestrel_standby_lag_seconds > 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A standby is over a second behind {{ $labels.instance }}, so losing this site would lose that much. `kestrel status` shows which."
          runbook: "docs/runbook.md#a-node-is-behind"

      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} at {{ $labels.instance }} does not answer. Restart or replace it."
          runbook: "docs/runbook.md#a-node-is-down"

      - alert: KestrelThreadStuck
        expr: kestrel_stuck_threads > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A thread of {{ $labels.instance }} is stuck, and its log says which. Check its disk, or restart it."
          runbook: "docs/runbook.md#a-node-is-down"

      - alert: KestrelNodeRecovering
        expr: kestrel_role{role="recovering"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still has no vote. `kestrel status` shows how far it has to go."
          runbook: "docs/runbook.md#a-node-is-behind"

      # Such a node cannot know how far behind it is.
      - alert: KestrelNodeCutOff
        expr: kestrel_leader < 0 and on (cluster) kestrel_role{role="leader"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear the leader, so it counts toward no majority. Check its links to the other nodes."
          runbook: "docs/runbook.md#a-node-is-behind"

      - alert: KestrelNodeBehind
        expr: kestrel_behind_bytes > 64 * 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} trails the leader by {{ $value | humanize1024 }}B. Check its disk and its link."
          runbook: "docs/runbook.md#a-node-is-behind"

      - alert: KestrelFrequentElections
        expr: sum by (cluster) (increase(kestrel_elections_won_total[10m]) - increase(kestrel_handovers_total[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster }} keeps losing its leader. Look for pauses and loss, or raise election_timeout."
          runbook: "docs/runbook.md#frequent-elections"

      - alert: KestrelSlowCommits
        expr: rate(kestrel_commit_seconds_total[1m]) / rate(kestrel_commits_timed_total[1m]) > 0.005
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Commits on {{ $labels.instance }} take {{ $value | humanizeDuration }}. Compare the nodes' sync times."
          runbook: "docs/runbook.md#slow-acknowledgments"

      - alert: KestrelSlowRequests
        expr: histogram_quantile(0.99, rate(kestrel_request_duration_seconds_bucket[1m])) > 0.02
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of requests on {{ $labels.instance }} is {{ $value | humanizeDuration }}. Find the stage as docs/internals/latency.md describes."
          runbook: "docs/runbook.md#slow-acknowledgments"

      - alert: KestrelPublishersHeldBack
        expr: kestrel_bottleneck{resource!="none"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds publishers back, as its {{ $labels.resource }} is at its limit. `kestrel clients` names the busiest."
          runbook: "docs/runbook.md#a-gateway-floods"

      - alert: KestrelSlowSyncs
        expr: rate(kestrel_sync_seconds_total[1m]) / rate(kestrel_syncs_total[1m]) > 0.005
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }}. Run `kestrel doctor` there."
          runbook: "docs/runbook.md#a-slow-disk"

      - alert: KestrelPacketLoss
        expr: rate(kestrel_naks_received_total[1m]) > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is often asked for repairs. Check the links and its readers' socket buffers."
          runbook: "docs/runbook.md#lost-datagrams"

      # Only the second metric sees a reader of shared memory that hangs. No behind_after is longer than its limit.
      - alert: KestrelSubscribersBehind
        expr: kestrel_subscribers_behind > 0 or kestrel_slowest_reader_lag_seconds > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has long had readers that are behind. That is a fault unless they replay. `kestrel readers` names them."
          runbook: "docs/runbook.md#a-reader-is-behind"

      - alert: KestrelRelayStale
        expr: kestrel_relay_current == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The relay at {{ $labels.instance }} has lost touch with the leader. Check its upstreams."
          runbook: "docs/runbook.md#a-relay-is-stale"

      - alert: KestrelTwinShutOut
        expr: |
          increase(kestrel_twins_shut_out_total[1h]) > 0
            or (kestrel_twins_shut_out_total > 0 unless kestrel_twins_shut_out_total offset 1h)
            or (kestrel_twins_shut_out_total > 0 and kestrel_uptime_seconds < 3600)
        labels: {severity: page}
        annotations:
          summary: "Twins sent different bytes, and {{ $labels.instance }} has logged which one is shut out."
          runbook: "docs/runbook.md#a-twin-is-shut-out"

      - alert: KestrelRollbackReported
        expr: |
          increase(kestrel_rollbacks_reported_total[1h]) > 0
            or (kestrel_rollbacks_reported_total > 0 unless kestrel_rollbacks_reported_total offset 1h)
            or (kestrel_rollbacks_reported_total > 0 and kestrel_uptime_seconds < 3600)
        labels: {severity: page}
        annotations:
          summary: "A client says that the stream lacks acknowledged messages. The log of {{ $labels.instance }} names it."
          runbook: "docs/runbook.md#a-client-reports-a-rollback"

      - alert: KestrelArchiveDamaged
        expr: |
          increase(kestrel_damaged_strides_total[1h]) > 0
            or (kestrel_damaged_strides_total > 0 unless kestrel_damaged_strides_total offset 1h)
            or (kestrel_damaged_strides_total > 0 and kestrel_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk. It repairs that from its peers, but check the disk."
          runbook: "docs/runbook.md#damage-on-a-nodes-disk"

      - alert: KestrelFileCannotBeOpened
        expr: |
          increase(kestrel_failed_opens_total[1h]) > 0
            or (kestrel_failed_opens_total > 0 unless kestrel_failed_opens_total offset 1h)
            or (kestrel_failed_opens_total > 0 and kestrel_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot open a segment, which its log names. Check that file's owner and the disk."
          runbook: "docs/runbook.md#damage-on-a-nodes-disk"

      - alert: KestrelSegmentForged
        expr: |
          increase(kestrel_forged_segments_total[1h]) > 0
            or (kestrel_forged_segments_total > 0 unless kestrel_forged_segments_total offset 1h)
            or (kestrel_forged_segments_total > 0 and kestrel_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had a segment that is not the one that was sealed."
          runbook: "docs/runbook.md#damage-on-a-nodes-disk"

      - alert: KestrelColdStoreDamaged
        expr: kestrel_cold_damaged_segments > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot mend damage in a cold store."
          runbook: "docs/runbook.md#damage-in-a-cold-store"

      - alert: KestrelColdStoreMended
        expr: |
          increase(kestrel_cold_copies_mended_total[1h]) > 0
            or (kestrel_cold_copies_mended_total > 0 unless kestrel_cold_copies_mended_total offset 1h)
            or (kestrel_cold_copies_mended_total > 0 and kestrel_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replaced objects that a cold store lacked or had damaged."
          runbook: "docs/runbook.md#damage-in-a-cold-store"

      - alert: KestrelColdTierFailing
        expr: increase(kestrel_cold_failures_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}'s calls to the cold tier keep failing."
          runbook: "docs/runbook.md#trouble-with-the-cold-tier"

      - alert: KestrelColdTierStale
        expr: kestrel_cold_wait_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The cold tier lacks messages that {{ $labels.instance }} has had for {{ $value | humanizeDuration }}."
          runbook: "docs/runbook.md#trouble-with-the-cold-tier"

      - alert: KestrelClientIdsRunningOut
        expr: kestrel_client_ids_left < kestrel_client_ids / 4
        labels: {severity: warning}
        annotations:
          summary: "The table of {{ $labels.instance }} has room for only {{ $value }} more client IDs."
          runbook: "docs/runbook.md#client-ids-run-out"

      - alert: KestrelColdStoreAwaitsClaim
        expr: kestrel_cold_store_awaits_claim == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cold store of {{ $labels.instance }} waits for kestrel claim-store."
          runbook: "docs/recovery.md#move-or-hand-over-the-cold-store"

      # Without a cold tier, kestrel_cold_end stays 0.
      - alert: KestrelColdTierBehind
        expr: kestrel_sealed_end - (kestrel_cold_end > 0) > 4 * 1024 * 1024 * 1024
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cold tier trails {{ $labels.instance }} by {{ $value | humanize1024 }}B."
          runbook: "docs/runbook.md#trouble-with-the-cold-tier"

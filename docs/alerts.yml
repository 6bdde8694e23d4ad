# Example Prometheus alert rules for Shoal. They expect every node to be scraped under the job name "shoal".
# operating.md says what to do about each.
groups:
  - name: shoal
    rules:
      - alert: ShoalNodeDown
        expr: up{job="shoal"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or has had no ledger since its start or for an hour. Its /healthz says which."
      - alert: ShoalLedgerUnavailable
        expr: shoal_ledger_unavailable_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has had no ledger for {{ $value | humanizeDuration }}, and saves nothing."
      - alert: ShoalEtcdMemberDown
        expr: max by (member) (shoal_ledger_member_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node can reach the etcd member at {{ $labels.member }}. Without most members, the cluster stops."
      - alert: ShoalDiskFull
        expr: shoal_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses records, because its disk is full."
      - alert: ShoalCopiesShort
        expr: shoal_copies_short > 0 or shoal_catching_up > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch objects that it should hold."
      - alert: ShoalNothingSaved
        expr: sum(rate(shoal_records_saved_total[5m])) == 0
        labels: {severity: critical}
        annotations:
          summary: No node has saved a record for five minutes.
      - alert: ShoalRelaySilent
        expr: min by (relay) (shoal_relay_silent_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "No node has heard relay {{ $labels.relay }} for {{ $value | humanizeDuration }}."
      - alert: ShoalRelaysBehind
        expr: max(shoal_relays{delivery="behind"}) > 0
        for: 35m
        labels: {severity: warning}
        annotations:
          summary: "Three results in a row may lack records. {{ $value }} relays are behind, and shoal groups names them."
      - alert: ShoalRelayClockWrong
        expr: sum by (relay) (shoal_relay_untimely_lines) >= 10
        labels: {severity: warning}
        annotations:
          summary: "Lines from relay {{ $labels.relay }} are refused as too old or too far ahead."
      - alert: ShoalLinesRejected
        expr: max by (sender) (shoal_sender_rejected_lines) >= 100
        labels: {severity: critical}
        annotations:
          summary: "Many lines from {{ $labels.sender }} are rejected. Run shoal status for the reasons."
      - alert: ShoalUnhealthy
        expr: max by (cause) (shoal_trouble) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Status has shown {{ $labels.cause }} for a quarter of an hour."
      - alert: ShoalListenerDeaf
        expr: max(shoal_listeners_deaf) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: An IRC listener cannot hear. Run shoal status for the reason.
      - alert: ShoalRefreshOverdue
        expr: max(shoal_refresh_overdue_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "A period ended {{ $value | humanizeDuration }} ago, and has no result yet."
      - alert: ShoalRangeFailed
        expr: max(shoal_ranges_failed) > 0
        labels: {severity: critical}
        annotations:
          summary: A period could not be analysed. Run shoal status for the reason.
      - alert: ShoalWindowsMissing
        expr: max(shoal_missing_windows) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Published results lack {{ $value }} windows."
      - alert: ShoalWebhookFailing
        expr: max(shoal_webhooks_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A webhook's receiver does not take its calls. Run shoal webhook list for the reason.

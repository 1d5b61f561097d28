# Prometheus alert rules. docs/monitoring.md says what to do about each alert.
groups:
  - name: sablewire
    rules:
      - alert: SablewireNodeDown
        expr: >-
          up{job="sablewire"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: SablewirePropagationSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(sablewire_propagation_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The p99 from submission to all edge nodes exceeds 1 s"
      - alert: SablewireApiErrors
        expr: >-
          sum(rate(sablewire_api_responses_total{status=~"5.."}[5m]))
          / sum(rate(sablewire_api_responses_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of API responses are 5xx"
      - alert: SablewireApiOverloaded
        expr: >-
          sum(rate(sablewire_api_responses_total{status="429"}[5m]))
          / sum(rate(sablewire_api_responses_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of API responses are 429"
      - alert: SablewireChangesUnapplied
        expr: >-
          max(sablewire_outbox_backlog_domains) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Saved changes have not reached the edge store"
      - alert: SablewireOutboxStalled
        expr: >-
          time() - max by (shard) (sablewire_outbox_last_pass_timestamp_seconds) > 120
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No API node reconciles the outbox of shard {{ $labels.shard }}"
      - alert: SablewirePartitionUnassigned
        expr: >-
          (count(count by (partition) (sablewire_builder_partition_lag_events)) or vector(0)) < 16
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A change-log partition has no builder"
      - alert: SablewirePartitionLagging
        expr: >-
          max by (partition) (sablewire_builder_partition_lag_events) > 50000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Change-log partition {{ $labels.partition }} is behind"
      - alert: SablewireDomainsFailed
        expr: >-
          sum(sablewire_builder_failed_domains) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Domains are flagged as failed and serve old data"
      - alert: SablewireFullBuildStalled
        expr: >-
          min_over_time(sablewire_builder_delayed_domains[10m]) > 0
          and changes(sablewire_builder_scanned_rows[10m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A full build is open and its progress does not change"
      - alert: SablewireEventsUnreadable
        expr: >-
          sum(increase(sablewire_builder_events_total{outcome="unreadable"}[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Unreadable events went to the dead-letter topic"
      - alert: SablewireDriftRepaired
        expr: >-
          sum(increase(sablewire_audit_drift_keys_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The auditor found edge keys that differed from the database"
      - alert: SablewireReplicasDiverged
        expr: >-
          sum(increase(sablewire_edge_digest_mismatches_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Edge nodes hold different data at the same log position"
      - alert: SablewireSiteNotServing
        expr: >-
          max by (site) (sablewire_site_serving) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Edge node {{ $labels.site }} is unreachable or does not answer queries"
      - alert: SablewireOriginAway
        # The site metrics come from the API nodes, which may be away too.
        expr: >-
          min(sablewire_edge_data_age_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No edge node has heard from the edge log for 30 s"
      - alert: SablewireSiteLagging
        expr: >-
          max by (site) (sablewire_site_lag_seconds) > 10
          or max by (site) (sablewire_site_data_age_seconds and sablewire_site_serving == 1) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Edge node {{ $labels.site }} serves data that is more than 10 s old"
      - alert: SablewireDnsFailures
        expr: >-
          (sum(rate(sablewire_dns_responses_total{rcode="SERVFAIL"}[5m]))
          - (sum(rate(sablewire_dns_alias_failures_total[5m])) or vector(0)))
          / sum(rate(sablewire_dns_responses_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of DNS responses are SERVFAIL"
      - alert: SablewireAliasLookupsFailing
        expr: >-
          sum by (instance) (rate(sablewire_dns_alias_lookups_total{result=~"failed|rejected"}[5m]))
          / sum by (instance) (rate(sablewire_dns_alias_lookups_total[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Most lookups of ALIAS targets fail on {{ $labels.instance }}"
      - alert: SablewireDnsLimited
        expr: >-
          rate(sablewire_dns_limited_responses_total[5m]) > 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.limit }} limit of {{ $labels.instance }} refuses over 100 UDP answers a second"
      - alert: SablewireCertificateExpiring
        expr: >-
          sablewire_tls_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days"

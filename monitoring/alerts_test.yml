# For `promtool test rules`: each alert fires on a faulty series and not on a healthy one.
rule_files: [alerts.yml]
tests:
  - name: NodeDown fires
    interval: 1m
    input_series:
      - {series: 'up{job="sablewire"}', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireNodeDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: NodeDown is inactive
    interval: 1m
    input_series:
      - {series: 'up{job="sablewire"}', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireNodeDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: PropagationSlow fires
    interval: 1m
    input_series:
      - {series: 'sablewire_propagation_seconds_bucket{le="0.5"}', values: 0+90x30}
      - {series: 'sablewire_propagation_seconds_bucket{le="4"}', values: 0+100x30}
      - {series: 'sablewire_propagation_seconds_bucket{le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewirePropagationSlow", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: PropagationSlow is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_propagation_seconds_bucket{le="0.5"}', values: 0+100x30}
      - {series: 'sablewire_propagation_seconds_bucket{le="4"}', values: 0+100x30}
      - {series: 'sablewire_propagation_seconds_bucket{le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewirePropagationSlow", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: ApiErrors fires
    interval: 1m
    input_series:
      - {series: 'sablewire_api_responses_total{status="503"}', values: 0+5x30}
      - {series: 'sablewire_api_responses_total{status="200"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireApiErrors", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: ApiErrors is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_api_responses_total{status="503"}', values: 0x30}
      - {series: 'sablewire_api_responses_total{status="200"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireApiErrors", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: ApiOverloaded fires
    interval: 1m
    input_series:
      - {series: 'sablewire_api_responses_total{status="429"}', values: 0+20x30}
      - {series: 'sablewire_api_responses_total{status="200"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireApiOverloaded", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: ApiOverloaded is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_api_responses_total{status="429"}', values: 0+1x30}
      - {series: 'sablewire_api_responses_total{status="200"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireApiOverloaded", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: ChangesUnapplied fires
    interval: 1m
    input_series:
      - {series: 'sablewire_outbox_backlog_domains{shard="0"}', values: 3x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireChangesUnapplied", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: ChangesUnapplied is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_outbox_backlog_domains{shard="0"}', values: 0 3 0x28}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireChangesUnapplied", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: OutboxStalled fires
    interval: 1m
    input_series:
      - {series: 'sablewire_outbox_last_pass_timestamp_seconds{shard="0"}', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireOutboxStalled", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: OutboxStalled is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_outbox_last_pass_timestamp_seconds{shard="0"}', values: 0+60x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireOutboxStalled", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: PartitionUnassigned fires
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_partition_lag_events{partition="0"}', values: '0'}
      - {series: 'sablewire_builder_partition_lag_events{partition="1"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="2"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="3"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="4"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="5"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="6"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="7"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="8"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="9"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="10"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="11"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="12"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="13"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="14"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="15"}', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewirePartitionUnassigned", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: PartitionUnassigned is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_partition_lag_events{partition="0"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="1"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="2"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="3"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="4"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="5"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="6"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="7"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="8"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="9"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="10"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="11"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="12"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="13"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="14"}', values: 0x30}
      - {series: 'sablewire_builder_partition_lag_events{partition="15"}', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewirePartitionUnassigned", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: PartitionLagging fires
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_partition_lag_events{partition="0"}', values: 90000x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewirePartitionLagging", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: PartitionLagging is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_partition_lag_events{partition="0"}', values: 100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewirePartitionLagging", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: DomainsFailed fires
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_failed_domains', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDomainsFailed", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: DomainsFailed is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_failed_domains', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDomainsFailed", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: FullBuildStalled fires
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_delayed_domains', values: 1x30}
      - {series: 'sablewire_builder_scanned_rows', values: 500x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireFullBuildStalled", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: FullBuildStalled is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_delayed_domains', values: 1x30}
      - {series: 'sablewire_builder_scanned_rows', values: 0+500x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireFullBuildStalled", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: EventsUnreadable fires
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_events_total{outcome="unreadable"}', values: 0x15 1x15}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireEventsUnreadable", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: EventsUnreadable is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_builder_events_total{outcome="unreadable"}', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireEventsUnreadable", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: DriftRepaired fires
    interval: 1m
    input_series:
      - {series: 'sablewire_audit_drift_keys_total', values: 0x15 1x15}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDriftRepaired", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: DriftRepaired is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_audit_drift_keys_total', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDriftRepaired", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: ReplicasDiverged fires
    interval: 1m
    input_series:
      - {series: 'sablewire_edge_digest_mismatches_total', values: 0x15 1x15}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireReplicasDiverged", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: ReplicasDiverged is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_edge_digest_mismatches_total', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireReplicasDiverged", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: SiteNotServing fires
    interval: 1m
    input_series:
      - {series: 'sablewire_site_serving{site="edge-1"}', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireSiteNotServing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: SiteNotServing is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_site_serving{site="edge-1"}', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireSiteNotServing", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: SiteLagging fires
    interval: 1m
    input_series:
      - {series: 'sablewire_site_lag_seconds{site="edge-1"}', values: 20x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireSiteLagging", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: SiteLagging fires without news of the log
    interval: 1m
    input_series:
      - {series: 'sablewire_site_data_age_seconds{site="edge-1"}', values: 0+60x30}
      - {series: 'sablewire_site_serving{site="edge-1"}', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireSiteLagging", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: OriginAway fires
    interval: 1m
    input_series:
      - {series: 'sablewire_edge_data_age_seconds{instance="edge-1"}', values: 0+60x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireOriginAway", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: OriginAway is inactive while one node is current
    interval: 1m
    input_series:
      - {series: 'sablewire_edge_data_age_seconds{instance="edge-1"}', values: 0+60x30}
      - {series: 'sablewire_edge_data_age_seconds{instance="edge-2"}', values: 0.3x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireOriginAway", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: SiteLagging is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_site_lag_seconds{site="edge-1"}', values: 0.1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireSiteLagging", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: DnsFailures fires
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_responses_total{rcode="SERVFAIL"}', values: 0+5x30}
      - {series: 'sablewire_dns_responses_total{rcode="NOERROR"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDnsFailures", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: DnsFailures is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_responses_total{rcode="SERVFAIL"}', values: 0x30}
      - {series: 'sablewire_dns_responses_total{rcode="NOERROR"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDnsFailures", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: DnsLimited fires
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_limited_responses_total{limit="rate"}', values: 0+7000x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDnsLimited", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: DnsLimited is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_limited_responses_total{limit="rate"}', values: 0+5000x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDnsLimited", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: DnsFailures ignores the failures of ALIAS targets
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_responses_total{rcode="SERVFAIL"}', values: 0+100x30}
      - {series: 'sablewire_dns_alias_failures_total', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireDnsFailures", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: AliasLookupsFailing fires
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_alias_lookups_total{result="failed"}', values: 0+100x30}
      - {series: 'sablewire_dns_alias_lookups_total{result="ok"}', values: 0+10x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireAliasLookupsFailing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: AliasLookupsFailing is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_dns_alias_lookups_total{result="failed"}', values: 0+10x30}
      - {series: 'sablewire_dns_alias_lookups_total{result="ok"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireAliasLookupsFailing", alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: CertificateExpiring fires
    interval: 1m
    input_series:
      - {series: 'sablewire_tls_expiry_timestamp_seconds{certificate="node"}', values: 2505600x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireCertificateExpiring", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{value: 1}]
  - name: CertificateExpiring is inactive
    interval: 1m
    input_series:
      - {series: 'sablewire_tls_expiry_timestamp_seconds{certificate="node"}', values: 2678400x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SablewireCertificateExpiring", alertstate="firing"})
        eval_time: 25m
        exp_samples: []

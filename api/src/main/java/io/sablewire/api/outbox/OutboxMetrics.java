package io.sablewire.api.outbox;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The metrics that the reconcilers of one node share. The gauges have a {@code shard} label. */
public final class OutboxMetrics {
  final Counter checkedDomains;
  final Counter republishedEvents;
  final Gauge backlogDomains;
  final Gauge lastPassTime;

  public OutboxMetrics(PrometheusRegistry registry) {
    checkedDomains =
        Counter.builder()
            .name("sablewire_outbox_checked_total")
            .help("Domain versions compared with the edge store")
            .register(registry);
    republishedEvents =
        Counter.builder()
            .name("sablewire_outbox_republished_total")
            .help("Events published for changes that the edge store had not applied")
            .register(registry);
    backlogDomains =
        Gauge.builder()
            .name("sablewire_outbox_backlog_domains")
            .help("Domains with unapplied changes, up to 10000; 0 on nodes without the lease")
            .labelNames("shard")
            .register(registry);
    lastPassTime =
        Gauge.builder()
            .name("sablewire_outbox_last_pass_timestamp_seconds")
            .help("When this node last scanned all changes")
            .labelNames("shard")
            .register(registry);
  }
}

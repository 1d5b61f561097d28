package io.sablewire.api.outbox;

import static io.sablewire.runtime.Counters.registerCounter;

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
        registerCounter(
            registry,
            "sablewire_outbox_checked_total",
            "Domain versions compared with the edge store");
    republishedEvents =
        registerCounter(
            registry,
            "sablewire_outbox_republished_total",
            "Events published for changes that the edge store had not applied");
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

package io.sablewire.launcher.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;

/**
 * Stores the generation of a broker's machine in Kafka's metadata, which unlike a topic needs only
 * the controllers' quorum. It is the quota of a client id that no client has.
 */
final class BrokerGeneration {
  private static final String QUOTA_NAME = "controller_mutation_rate";

  private BrokerGeneration() {}

  /** Precedes taking a broker id from a former host. Throws if a later machine has claimed it. */
  static void claimGeneration(NodeContext context, List<NodeSpec> brokers, FormerHosts formerHosts)
      throws ExecutionException, InterruptedException {
    Properties properties =
        KafkaDriver.createClientOptions(context, brokers).createAdminProperties("generation");
    KafkaDriver.putProbeTimeouts(properties, context.computeProbeTimeout());
    ClientQuotaEntity entity =
        new ClientQuotaEntity(
            Map.of(ClientQuotaEntity.CLIENT_ID, "generation-of-" + context.node().name()));
    Admin admin = Admin.create(properties);
    try {
      Map<String, Double> stored =
          admin
              .describeClientQuotas(ClientQuotaFilter.all())
              .entities()
              .get()
              .getOrDefault(entity, Map.of());
      formerHosts.refuseLaterGeneration(
          context.node(), stored.getOrDefault(QUOTA_NAME, 0.0).intValue());
      var change = new ClientQuotaAlteration.Op(QUOTA_NAME, (double) formerHosts.getGeneration());
      admin
          .alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(change))))
          .all()
          .get();
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}

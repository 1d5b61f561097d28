package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.Partitions;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TieBreakerTest {
  private static final long LOG_ID = 7;
  private static final List<Integer> ALL_PARTITIONS = List.copyOf(Partitions.ALL);

  private final TieBreaker ties = new TieBreaker();

  @Test
  void needsAnAuditOfEveryPartitionBetweenTheFirstTieAndTheDigest() {
    assertThat(ties.resolveTie(LOG_ID, 10, 1)).isFalse();
    recordAudit(9, 11, ALL_PARTITIONS);
    recordAudit(11, 12, ALL_PARTITIONS.subList(1, Partitions.COUNT));
    assertThat(ties.resolveTie(LOG_ID, 13, 1)).isFalse();

    recordAudit(12, 15, ALL_PARTITIONS.subList(0, 1));
    assertThat(ties.resolveTie(LOG_ID, 14, 1)).isFalse();
    assertThat(ties.resolveTie(LOG_ID, 16, 1)).isTrue();
  }

  @Test
  void needsANewAuditAfterAPassWithoutATie() {
    assertThat(ties.resolveTie(LOG_ID, 10, 1)).isFalse();
    recordAudit(10, 11, ALL_PARTITIONS);
    ties.finishPass();
    assertThat(ties.resolveTie(LOG_ID, 12, 1)).isTrue();

    ties.finishPass();
    ties.finishPass();
    assertThat(ties.resolveTie(LOG_ID, 14, 1)).isFalse();
  }

  @Test
  void needsOneAuditForEachRoot() {
    assertThat(ties.resolveTie(LOG_ID, 10, 2)).isFalse();
    recordAudit(10, 10, ALL_PARTITIONS);
    assertThat(ties.resolveTie(LOG_ID, 11, 2)).isFalse();

    recordAudit(11, 12, ALL_PARTITIONS);
    assertThat(ties.resolveTie(LOG_ID, 13, 2)).isTrue();
  }

  private void recordAudit(long startPosition, long endPosition, List<Integer> partitions) {
    ties.recordAudit(
        AuditReport.newBuilder()
            .setLogId(LOG_ID)
            .setStartPosition(startPosition)
            .addAllPartitions(partitions)
            .build(),
        endPosition);
  }
}

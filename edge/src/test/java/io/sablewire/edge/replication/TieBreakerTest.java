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
    assertThat(ties.resolveTie(LOG_ID, 10, 1)).isEmpty();
    recordAudit(9, 11, ALL_PARTITIONS);
    recordAudit(11, 12, ALL_PARTITIONS.subList(1, Partitions.COUNT));
    assertThat(ties.resolveTie(LOG_ID, 13, 1)).isEmpty();

    recordAudit(12, 15, ALL_PARTITIONS.subList(0, 1));
    assertThat(ties.resolveTie(LOG_ID, 14, 1)).isEmpty();
    assertThat(ties.resolveTie(LOG_ID, 16, 1)).hasValue(0);
  }

  @Test
  void needsANewAuditAfterAPassWithoutATie() {
    assertThat(ties.resolveTie(LOG_ID, 10, 1)).isEmpty();
    recordAudit(10, 11, ALL_PARTITIONS);
    ties.finishPass();
    assertThat(ties.resolveTie(LOG_ID, 12, 1)).hasValue(0);

    ties.finishPass();
    ties.finishPass();
    assertThat(ties.resolveTie(LOG_ID, 14, 1)).isEmpty();
  }

  @Test
  void needsOneAuditForEachRoot() {
    assertThat(ties.resolveTie(LOG_ID, 10, 2)).isEmpty();
    recordAudit(10, 10, ALL_PARTITIONS);
    assertThat(ties.resolveTie(LOG_ID, 11, 2)).isEmpty();

    recordAudit(11, 12, ALL_PARTITIONS);
    assertThat(ties.resolveTie(LOG_ID, 13, 2)).hasValue(0);
  }

  @Test
  void letsTheOtherRootWinAfterFurtherAuditsIfTheTieReturns() {
    for (int winnerIndex = 0; winnerIndex < 2; winnerIndex++) {
      long position = 10L * (winnerIndex + 1);
      assertThat(ties.resolveTie(LOG_ID, position, 2)).isEmpty();
      recordAudit(position, position, ALL_PARTITIONS);
      recordAudit(position, position, ALL_PARTITIONS);

      assertThat(ties.resolveTie(LOG_ID, position + 1, 2)).hasValue(winnerIndex);
      assertThat(ties.resolveTie(LOG_ID, position + 1, 2)).hasValue(winnerIndex);
    }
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

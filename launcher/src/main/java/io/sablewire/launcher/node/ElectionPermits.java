package io.sablewire.launcher.node;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.common.Uuid;

/**
 * Makes the unclean elections of this process's controller conditional. Such an election chooses
 * only the winner of {@link PartitionRecovery}'s comparison, and only if the controller has been
 * active since the comparison began and has not reconsidered the partition. It does so whenever the
 * partition gets a leader or a broker returns. Public for {@link KafkaPatches}.
 */
public final class ElectionPermits {
  record PartitionId(Uuid topicId, int index) {}

  private static final int NO_WINNER = -1;
  private static final Map<PartitionId, Integer> winners = new HashMap<>();
  private static long quorumEpoch;

  private ElectionPermits() {}

  /** Must precede the reads of the log ends, and cancels all earlier permits. */
  static synchronized void beginComparison(Collection<PartitionId> partitions) {
    quorumEpoch = BrokerMetrics.readQuorumEpoch();
    winners.clear();
    partitions.forEach(partition -> winners.put(partition, NO_WINNER));
  }

  static synchronized void permitElection(PartitionId partition, int brokerId) {
    winners.replace(partition, brokerId);
  }

  /** Called before each change that the controller considers for a partition. */
  public static synchronized void observeChange(Enum<?> election, Uuid topicId, int index) {
    if (!election.name().equals("UNCLEAN")) {
      winners.remove(new PartitionId(topicId, index));
    }
  }

  /** Returns the brokers that an unclean election may choose. A permit is valid once. */
  public static synchronized IntPredicate restrictCandidates(
      IntPredicate isAlive, Uuid topicId, int index) {
    Integer winner = winners.remove(new PartitionId(topicId, index));
    if (winner == null || quorumEpoch != BrokerMetrics.readQuorumEpoch()) {
      return _ -> false;
    }
    return isAlive.and(brokerId -> brokerId == winner);
  }
}

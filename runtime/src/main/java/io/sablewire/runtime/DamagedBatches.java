package io.sablewire.runtime;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a consumer pass a record batch that is damaged on its partition's leader. */
public final class DamagedBatches {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedBatches.class);

  /** Kafka throws a plain {@link KafkaException}, which names the partition only in its message. */
  private static final Pattern MESSAGE =
      Pattern.compile(
          "(?:Record (?:batch )?for partition|corrupt message when fetching offset \\d+ for topic-partition"
              + "|when fetching the next record from) (\\S+)-(\\d+)");

  private DamagedBatches() {}

  /**
   * If a poll's {@code failure} reports a damaged batch, makes the next in-sync replica the leader
   * and returns true. The consumer must then unsubscribe, which discards the damaged fetch.
   */
  public static boolean tryMoveLeadership(KafkaOptions kafka, KafkaException failure)
      throws InterruptedException {
    Matcher matcher = MESSAGE.matcher(Throwables.getCausalChain(failure).toString());
    if (!matcher.find()) {
      return false;
    }
    TopicPartition partition =
        new TopicPartition(matcher.group(1), Integer.parseInt(matcher.group(2)));
    return tryMoveLeadership(kafka, partition, _ -> true);
  }

  /** Makes the next in-sync replica the leader, if the current one's id {@code isDamaged}. */
  public static boolean tryMoveLeadership(
      KafkaOptions kafka, TopicPartition partition, IntPredicate isDamaged)
      throws InterruptedException {
    try (Admin admin = Admin.create(kafka.createAdminProperties("damaged-batch"))) {
      TopicPartitionInfo info =
          KafkaTopics.describePartitions(admin, partition.topic()).get(partition.partition());
      List<Integer> inSyncIds = info.isr().stream().map(broker -> broker.id()).sorted().toList();
      if (info.leader() == null
          || !isDamaged.test(info.leader().id())
          || inSyncIds.size() < 2
          || admin.listPartitionReassignments().reassignments().get().containsKey(partition)) {
        return false;
      }
      int leaderId = info.leader().id();
      LOG.error(
          "A batch of partition={} is damaged; moving its leadership away from broker={}",
          partition,
          leaderId);
      LeaderElection election = new LeaderElection(admin);
      election.addCandidates(
          partition,
          info,
          List.of(inSyncIds.get((inSyncIds.indexOf(leaderId) + 1) % inSyncIds.size())));
      election.electCandidates();
      return true;
    } catch (ExecutionException | KafkaException e) {
      LOG.warn("Cannot move the leadership of partition={}: {}", partition, e.toString());
      return false;
    }
  }
}

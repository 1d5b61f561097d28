import com.alipay.sofa.jraft.*;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import java.io.DataInputStream;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** One of three processes that apply a log: a Raft voter, or a Kafka consumer. */
record Replica(int index, int basePort, Path directory, ApplyTimes times) {
  interface Appender {
    void appendEntries(byte[] entries) throws Exception;
  }

  /** Arguments: log name, index, base port, directory, file of ApplyTimes, Kafka bootstrap. */
  public static void main(String[] arguments) throws Exception {
    ProcessHandle.current()
        .parent()
        .orElseThrow()
        .onExit()
        .thenRun(() -> Runtime.getRuntime().halt(0));
    Replica replica =
        new Replica(
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Files.createDirectories(Path.of(arguments[3])),
            new ApplyTimes(Path.of(arguments[4])));
    switch (arguments[0]) {
      case "jraft" -> replica.serveWriter(replica.startJraft());
      default -> replica.consumeTopic(arguments[5], arguments[0]);
    }
  }

  private int getWriterPort() {
    return basePort + ApplyTimes.REPLICA_COUNT + index;
  }

  private String formatAddress(int replicaIndex) {
    return "127.0.0.1:" + (basePort + replicaIndex);
  }

  private void serveWriter(Appender appender) throws Exception {
    try (ServerSocket listener =
            new ServerSocket(getWriterPort(), 1, InetAddress.getLoopbackAddress());
        DataInputStream input = new DataInputStream(listener.accept().getInputStream())) {
      while (true) {
        appender.appendEntries(input.readNBytes(input.readInt()));
      }
    }
  }

  private Appender startJraft() {
    NodeOptions options = new NodeOptions();
    options.setLogUri(directory + "/log");
    options.setRaftMetaUri(directory + "/meta");
    options.setElectionTimeoutMs(3000);
    options.getRaftOptions().setSync(true);
    options.setInitialConf(
        new Configuration(
            IntStream.range(0, 3).mapToObj(i -> PeerId.parsePeer(formatAddress(i))).toList()));
    RaftGroupService service =
        new RaftGroupService("log", PeerId.parsePeer(formatAddress(index)), options);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    AtomicLong applyCount = new AtomicLong();
    options.setFsm(
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            for (; entries.hasNext(); entries.next()) {
              times.recordEntries(index, entries.getData());
            }
            if (isLeader) {
              announceCommit(applyCount.incrementAndGet(), 1);
            }
          }

          private volatile boolean isLeader;

          // Followers learn the commit index only from the next append or heartbeat. A read index
          // request sends a heartbeat. It is repeated for a follower that lacked the entry.
          private void announceCommit(long count, int delayMillis) {
            if (count != applyCount.get() || delayMillis > 16) {
              return;
            }
            service
                .getRaftNode()
                .readIndex(
                    null,
                    new ReadIndexClosure() {
                      @Override
                      public void run(Status status, long commitIndex, byte[] context) {}
                    });
            timer.schedule(
                () -> announceCommit(count, 2 * delayMillis), delayMillis, TimeUnit.MILLISECONDS);
          }

          @Override
          public void onLeaderStart(long term) {
            isLeader = true;
            times.setLeaderPort(getWriterPort());
          }
        });
    Node node = service.start();
    return entries -> node.apply(new Task(ByteBuffer.wrap(entries), null));
  }

  private void consumeTopic(String bootstrap, String topic) {
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", bootstrap, "auto.offset.reset", "earliest"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      while (true) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(record -> times.recordEntries(index, ByteBuffer.wrap(record.value())));
      }
    }
  }
}

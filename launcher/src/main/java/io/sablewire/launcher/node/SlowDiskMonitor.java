package io.sablewire.launcher.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sablewire.runtime.LeaderHandover;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a broker give up its leaderships while its disk is slow. Kafka drops a slow follower from
 * the in-sync set, but keeps a slow leader as long as it sends heartbeats. A false alarm costs a
 * leader change and no redundancy (journal/slow-brokers.md).
 */
public final class SlowDiskMonitor {
  public static final String PROBE_FILE_NAME = "disk-probe";

  private static final Logger LOG = LoggerFactory.getLogger(SlowDiskMonitor.class);
  private static final Duration PROBE_INTERVAL = Timeouts.scaleMillis(200);
  private static final Duration MAX_FLUSH_TIME = Timeouts.scaleMillis(150);

  /** The disk is slow if no probe has ended within {@link #MAX_FLUSH_TIME} for this long. */
  private static final Duration SLOW_DURATION = Timeouts.scaleMillis(900);

  /** If every disk is slow, leaderships must not circulate. */
  private static final Duration HANDOVER_INTERVAL = Duration.ofSeconds(20);

  private final Path probeFile;
  private final LeaderHandover handover;
  private volatile long lastFastProbeNanos;

  SlowDiskMonitor(NodeContext context) {
    probeFile = context.getDataDirectory().resolve(PROBE_FILE_NAME);
    List<NodeSpec> peers =
        context.layout().findNodes(Role.LOG).stream()
            .filter(peer -> !peer.equals(context.node()))
            .toList();
    handover =
        new LeaderHandover(
            KafkaDriver.createClientOptions(context, peers),
            context.node().number(),
            peers.stream().map(NodeSpec::number).toList(),
            "its disk is slow");
  }

  void startThreads() {
    Thread.ofPlatform().name("disk-probe").daemon().start(this::probeDisk);
    new ProgressWatch(
            () -> lastFastProbeNanos,
            SLOW_DURATION,
            () -> {
              LOG.warn("No flush took less than {} for {}", MAX_FLUSH_TIME, SLOW_DURATION);
              Thread.sleep(handover.moveLeaderships() ? HANDOVER_INTERVAL : SLOW_DURATION);
            })
        .startThread("slow-disk-monitor");
  }

  private void probeDisk() {
    try {
      while (true) {
        long startNanos = System.nanoTime();
        try (FileChannel channel = FileChannel.open(probeFile, CREATE, WRITE)) {
          channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startNanos));
          // With the metadata, as in an append. The data alone is one or two disk operations.
          channel.force(true);
          if (System.nanoTime() - startNanos < MAX_FLUSH_TIME.toNanos()) {
            lastFastProbeNanos = System.nanoTime();
          }
        } catch (IOException e) {
          LOG.warn("Cannot write file={}: {}", probeFile, e.toString());
          Thread.sleep(SLOW_DURATION);
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

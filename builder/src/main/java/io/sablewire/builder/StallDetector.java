package io.sablewire.builder;

import com.google.common.collect.Comparators;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.Node;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the logical partitions whose work this builder cannot finish, because it cannot read their
 * shard or the store, or cannot append to the edge log. See journal/builder-handover.md.
 */
final class StallDetector {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);

  private final ZoneDatabase database;
  private final List<Stage> shardStages = new CopyOnWriteArrayList<>();
  private final Stage storeStage;
  private final Stage appendStage;
  private final AtomicInteger pendingAppendCount = new AtomicInteger();

  private static final class Stage {
    final String name;
    final Node.Task probe;
    final ProgressTracker tracker = new ProgressTracker(System.nanoTime());
    volatile Availability availability = Availability.AVAILABLE;
    @Nullable Thread prober;

    Stage(String name, Node.Task probe) {
      this.name = name;
      this.probe = probe;
    }

    void updateAvailability(boolean isInUse) {
      Availability next = tracker.updateAvailability(isInUse, System.nanoTime());
      if ((next == Availability.STALLED) != (availability == Availability.STALLED)) {
        LOG.warn("The availability of stage={} changed from {} to {}", name, availability, next);
      }
      availability = next;
      if (tracker.needsProbe() && (prober == null || !prober.isAlive())) {
        prober = Thread.ofVirtual().name("probe-" + name).start(this::runProbe);
      }
    }

    private void runProbe() {
      try {
        probe.run();
        tracker.recordSuccess(System.nanoTime());
      } catch (Exception e) {
        LOG.debug("The probe of stage={} failed", name, e);
      }
    }
  }

  /** Each probe uses the connections of its stage, and blocks or throws while the stage would. */
  StallDetector(
      ZoneDatabase database,
      Consumer<Shard> shardProbe,
      Node.Task storeProbe,
      Node.Task appendProbe,
      BuilderMetrics metrics) {
    this.database = database;
    database.addShardListener(
        shard ->
            shardStages.add(
                new Stage("shard-" + shard.getIndex(), () -> shardProbe.accept(shard))));
    storeStage = new Stage("store", storeProbe);
    appendStage = new Stage("edge-log", appendProbe);
    metrics.registerGauge(
        "sablewire_builder_stalled_partitions",
        "Logical partitions whose shard, store or edge log this builder cannot reach.",
        gauge ->
            gauge.call(
                (double) listAvailability().stream().filter(Availability.STALLED::equals).count()));
  }

  void recordBuild(Shard shard) {
    shardStages.get(shard.getIndex()).tracker.recordSuccess(System.nanoTime());
    storeStage.tracker.recordSuccess(System.nanoTime());
  }

  void recordAppendStart() {
    pendingAppendCount.incrementAndGet();
  }

  void recordAppendEnd(boolean isConfirmed) {
    pendingAppendCount.decrementAndGet();
    if (isConfirmed) {
      appendStage.tracker.recordSuccess(System.nanoTime());
    }
  }

  /** Starts the probes that are due, without blocking. One thread calls it periodically. */
  void updateAvailability() {
    shardStages.forEach(stage -> stage.updateAvailability(true));
    storeStage.updateAvailability(true);
    // This probe costs an fsync and reaches every edge node, so an idle builder omits it.
    appendStage.updateAvailability(pendingAppendCount.get() > 0);
  }

  /** Returns the availability for each logical partition. */
  List<Availability> listAvailability() {
    Availability common = Comparators.max(storeStage.availability, appendStage.availability);
    return IntStream.range(0, Partitions.COUNT)
        .mapToObj(partition -> shardStages.get(database.getShardOfPartition(partition).getIndex()))
        .map(stage -> Comparators.max(stage.availability, common))
        .toList();
  }
}

package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEvent;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEventProcessor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetrics;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetricsShard;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntimeMetrics;
import org.apache.kafka.coordinator.common.runtime.CoordinatorShard;
import org.apache.kafka.coordinator.common.runtime.CoordinatorShardBuilder;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.common.runtime.Serializer;
import org.apache.kafka.server.util.timer.Timer;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs Kafka's coordinator runtime on the test's thread, with loads that the test completes. */
class CoordinatorLoadTest {
  private static final TopicPartition PARTITION = new TopicPartition("__consumer_offsets", 0);

  private final List<CompletableFuture<CoordinatorLoader.LoadSummary>> loads = new ArrayList<>();
  private final List<String> shardCalls = new ArrayList<>();

  @Test
  void activatesARegainedPartitionOnlyAfterItsOwnLoad() throws Exception {
    KafkaPatches.ignoreStaleCoordinatorLoads();
    CoordinatorRuntime<?, ?> runtime = createRuntime();
    runtime.scheduleLoadOperation(PARTITION, 1);
    runtime.scheduleUnloadOperation(PARTITION, OptionalInt.of(2));
    runtime.scheduleLoadOperation(PARTITION, 3);

    loads.get(0).complete(null);
    assertThat(shardCalls).doesNotContain("onLoaded");

    loads.get(1).complete(null);
    assertThat(shardCalls).containsOnlyOnce("onLoaded");
  }

  private CoordinatorRuntime<?, ?> createRuntime() {
    CoordinatorShard<Object> shard =
        createStub(CoordinatorShard.class, (name, _) -> shardCalls.add(name));
    return new CoordinatorRuntime.Builder<CoordinatorShard<Object>, Object>()
        .withEventProcessor(
            createStub(
                CoordinatorEventProcessor.class,
                (_, arguments) -> {
                  ((CoordinatorEvent) arguments[0]).run();
                  return null;
                }))
        .withLoader(
            new CoordinatorLoader<>() {
              @Override
              public CompletableFuture<LoadSummary> load(
                  TopicPartition partition, CoordinatorPlayback<Object> playback) {
                loads.add(new CompletableFuture<>());
                return loads.getLast();
              }

              @Override
              public void close() {}
            })
        .withCoordinatorShardBuilderSupplier(() -> createShardBuilder(shard))
        .withPartitionWriter(createStub(PartitionWriter.class, (_, _) -> null))
        .withTimer(createStub(Timer.class, (_, _) -> null))
        .withCoordinatorRuntimeMetrics(createStub(CoordinatorRuntimeMetrics.class, (_, _) -> null))
        .withCoordinatorMetrics(new SilentMetrics())
        .withSerializer(createStub(Serializer.class, (_, _) -> null))
        .withTime(Time.SYSTEM)
        .withWriteTimeout(Duration.ofSeconds(1))
        .withExecutorService(MoreExecutors.newDirectExecutorService())
        .withCachedBufferMaxBytesSupplier(() -> 1024)
        .build();
  }

  private static CoordinatorShardBuilder<CoordinatorShard<Object>, Object> createShardBuilder(
      CoordinatorShard<Object> shard) {
    return createStub(
        CoordinatorShardBuilder.class,
        (name, _) -> name.equals("build") ? shard : createShardBuilder(shard));
  }

  private static final class SilentMetrics extends CoordinatorMetrics {
    @Override
    public CoordinatorMetricsShard newMetricsShard(
        SnapshotRegistry registry, TopicPartition partition) {
      return createStub(CoordinatorMetricsShard.class, (_, _) -> null);
    }

    @Override
    public void activateMetricsShard(CoordinatorMetricsShard shard) {}

    @Override
    public void deactivateMetricsShard(CoordinatorMetricsShard shard) {}

    @Override
    public void onUpdateLastCommittedOffset(TopicPartition partition, long offset) {}
  }

  /** {@code handler} gets each call's method name and arguments. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T createStub(
      Class<?> type, BiFunction<String, Object[], @Nullable Object> handler) {
    return (T)
        Reflection.newProxy(
            type, (_, method, arguments) -> handler.apply(method.getName(), arguments));
  }
}

package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationRpc.FramesReply;
import io.sablewire.store.proto.ReplicationRpc.FramesRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A seeded simulation of a parent that stalls, and of other sources that work, fail or corrupt. */
final class BackupFeedTest {
  private static final RocksSettings SETTINGS = new RocksSettings(64 << 20, 1 << 20, false);
  private static final List<HostAndPort> SOURCES =
      Stream.of("failing:1", "behind:1", "corrupting:1", "current:1")
          .map(HostAndPort::fromString)
          .toList();
  private static final List<byte[]> LOG =
      LongStream.rangeClosed(1, 200).mapToObj(Frames::encodePaddingFrame).toList();

  private record Call(
      HostAndPort source, FramesRequest request, CompletableFuture<FramesReply> reply) {}

  @TempDir Path directory;
  private long nowNanos;

  @Test
  void deliversEachFrameOnceAndInOrderEvenIfTheParentNeverResumes() throws Exception {
    for (int seed = 0; seed < 20; seed++) {
      assertThat(simulateFeeds(new Random(seed)))
          .as("seed=%d", seed)
          .containsExactlyElementsOf(LOG);
    }
  }

  @Test
  void failsALinkWhoseFramesDifferFromThoseOfAnotherSource() throws IOException {
    FrameInbox inbox = new FrameInbox(new FrameCache(directory, SETTINGS));
    inbox.offerFrames(LogCursor.START, GuardedFrame.listWithoutVerdicts(LOG.subList(0, 1)));

    assertThatIOException()
        .isThrownBy(
            () ->
                inbox.offerFrames(
                    LogCursor.START, GuardedFrame.listWithoutVerdicts(LOG.subList(1, 3))))
        .withMessageContaining("different frame at position=1");
  }

  private List<byte[]> simulateFeeds(Random random) throws IOException, InterruptedException {
    FrameInbox inbox = new FrameInbox(new FrameCache(directory.resolve("frames"), SETTINGS));
    EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
    EdgeStore store = new EdgeStore(directory.resolve("replica"), SETTINGS);
    NodeStatus status =
        new NodeStatus(
            "relay",
            HostAndPort.fromString("relay:1"),
            false,
            store,
            new CpuMeter(() -> 0),
            metrics);
    List<Call> calls = new ArrayList<>();
    BackupFeed feed =
        new BackupFeed(
            inbox,
            status,
            metrics,
            (source, request) -> {
              calls.add(new Call(source, request, new CompletableFuture<>()));
              return calls.getLast().reply();
            },
            () -> nowNanos);
    int parentEnd = random.nextInt(LOG.size());
    LogCursor parentCursor = LogCursor.START;
    List<byte[]> polled = new ArrayList<>();
    for (int step = 0; step < 5000; step++, nowNanos += Duration.ofMillis(10).toNanos()) {
      int position = (int) parentCursor.position();
      switch (random.nextInt(4)) {
        case 0 -> {
          List<byte[]> frames =
              LOG.subList(position, Math.min(parentEnd, position + random.nextInt(4)));
          parentCursor = inbox.offerFrames(parentCursor, GuardedFrame.listWithoutVerdicts(frames));
        }
        case 1 -> feed.ensureReading(SOURCES);
        case 2 -> {
          if (!calls.isEmpty()) {
            answerCall(calls.removeFirst(), random);
          }
        }
        default -> inbox.poll(Duration.ZERO).frames().forEach(frame -> polled.add(frame.bytes()));
      }
      assertThat(calls).hasSizeLessThan(2);
    }
    return polled;
  }

  private static void answerCall(Call call, Random random) {
    int start = (int) call.request().getPosition();
    FramesReply.Builder reply = FramesReply.newBuilder();
    switch (call.source().getHost()) {
      case "failing" -> call.reply().completeExceptionally(new IOException("connection refused"));
      case "corrupting" -> reply.addFrames(ByteString.copyFrom(new byte[16]));
      case "current" ->
          LOG.subList(start, Math.min(LOG.size(), start + random.nextInt(8)))
              .forEach(frame -> reply.addFrames(ByteString.copyFrom(frame)));
      default -> {}
    }
    call.reply().complete(reply.build());
  }
}

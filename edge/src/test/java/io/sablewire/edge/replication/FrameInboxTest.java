package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.format.Frames;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FrameInboxTest {
  private FrameInbox inbox;

  @BeforeEach
  void createInbox(@TempDir Path directory) {
    inbox = new FrameInbox(new FrameCache(directory, new RocksSettings(64 << 20, 1 << 20, false)));
  }

  @Test
  void addsTheFramesOfOverlappingSourcesOnce() throws Exception {
    List<GuardedFrame> frames = createFrames(1, 2, 3);

    inbox.offerFrames(LogCursor.START, frames.subList(0, 2));
    inbox.offerFrames(LogCursor.START, frames);
    inbox.offerFrames(LogCursor.START, frames.subList(0, 1));

    assertThat(inbox.poll(Duration.ZERO).frames()).isEqualTo(frames);
  }

  @Test
  void refusesToContinueAnotherLog() throws IOException {
    inbox.offerFrames(LogCursor.START, createFrames(1, 2));

    assertThatIOException()
        .isThrownBy(() -> inbox.offerFrames(LogCursor.START, createFrames(1, 7, 8)));

    assertThat(inbox.getEnd().position()).isEqualTo(2);
  }

  @Test
  void dropsALateReplyThatWouldLeaveAGapAfterAReset() throws Exception {
    List<GuardedFrame> frames = createFrames(1, 2);
    LogCursor requested = inbox.offerFrames(LogCursor.START, frames.subList(0, 1));
    assertThat(inbox.poll(Duration.ZERO).frames()).hasSize(1);
    assertThat(inbox.resetIfMoved(LogCursor.START)).isTrue();

    inbox.offerFrames(requested, frames.subList(1, 2));

    assertThat(inbox.poll(Duration.ZERO).frames()).isEmpty();
  }

  @Test
  void limitsItsBytes() {
    byte[] payload = new byte[Frames.FRAGMENT_BYTES];
    new Random(1).nextBytes(payload);
    List<GuardedFrame> frames =
        Collections.nCopies(1024, new GuardedFrame(Frames.encodeFrame(payload), null));

    assertThatIOException().isThrownBy(() -> inbox.offerFrames(LogCursor.START, frames));

    assertThat(inbox.getEnd().position() * payload.length)
        .isLessThanOrEqualTo(2 * SendWindow.MAX_UNAPPLIED_BYTES + payload.length);
  }

  private static List<GuardedFrame> createFrames(long... nonces) {
    return GuardedFrame.listWithoutVerdicts(
        LongStream.of(nonces).mapToObj(Frames::encodePaddingFrame).toList());
  }
}

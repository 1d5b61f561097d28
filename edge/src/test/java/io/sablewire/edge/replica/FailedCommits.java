package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;

/** Creates the state that a commit leaves if it fails after its batches and before its cursor. */
public final class FailedCommits {
  private FailedCommits() {}

  public static void applyAheadOfCursor(EdgeStore store, List<byte[]> frames) {
    Replica replica = store.getOpenReplica();
    ReplicaSnapshot.Header header = replica.getWriterSnapshot().header;
    store.applyFrames(frames, _ -> {});
    try (ReplicaWrites writes = new ReplicaWrites()) {
      replica.commitBatch(writes, header);
    }
    FrameSink failingSink =
        (_, _) -> {
          throw new IllegalStateException("injected failure");
        };
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                store.applyFrames(GuardedFrame.listWithoutVerdicts(frames), failingSink, _ -> {}));
  }
}

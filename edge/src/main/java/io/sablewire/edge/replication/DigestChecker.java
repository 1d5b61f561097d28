package io.sablewire.edge.replication;

import io.sablewire.edge.replica.NotServingException;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.SnapshotHashes;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hashes the key ranges that the log asks for, and quarantines the replica if its hash differs from
 * the majority's verdict. Only the replication thread calls it.
 */
final class DigestChecker {
  private static final Logger LOG = LoggerFactory.getLogger(DigestChecker.class);

  private record Round(
      long position, CompletableFuture<Digest> digest, Consumer<String> quarantine) {}

  private final NodeStatus status;
  private final EdgeMetrics metrics;
  private @Nullable Round round;

  DigestChecker(NodeStatus status, EdgeMetrics metrics) {
    this.status = status;
    this.metrics = metrics;
  }

  /** Handles the record that was applied last. */
  void handleRecord(LogRecord record) {
    if (record.hasDigestVerdict() && round != null) {
      checkVerdict(round, record.getDigestVerdict());
    }
    if (record.hasDigestRequest()
        && !status.store.isAheadOfCursor()
        && (round == null || round.digest().isDone())) {
      try {
        round = startRound(status.store.openSnapshot(), record.getDigestRequest());
      } catch (NotServingException e) {
        round = null;
      }
    }
  }

  private Round startRound(ReplicaSnapshot snapshot, DigestRequest request) {
    Round started =
        new Round(
            snapshot.getCursor().position(),
            new CompletableFuture<>(),
            snapshot.getQuarantineAction());
    Thread.ofPlatform()
        .name("digest")
        .daemon()
        .start(
            () -> {
              try (snapshot) {
                ThreadPriority.lowerCurrentThread();
                status.digest = SnapshotHashes.computeDigest(snapshot, request);
                metrics.digests.inc();
                started.digest().complete(status.digest);
              } catch (ReplicaException e) {
                LOG.warn("Cannot compute a digest: {}", e.getMessage());
                started.digest().completeExceptionally(e);
              }
            });
    return started;
  }

  private static void checkVerdict(Round round, Digest verdict) {
    if (round.position() != verdict.getPosition()) {
      return;
    }
    var _ =
        round
            .digest()
            .thenAccept(
                digest -> {
                  if (digest.getHash() != verdict.getHash()) {
                    round
                        .quarantine()
                        .accept(
                            "At position=%d the replica has hash=%x, but the majority has hash=%x"
                                .formatted(round.position(), digest.getHash(), verdict.getHash()));
                  }
                });
  }
}

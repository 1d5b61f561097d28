package io.sablewire.edge.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replica of a previous log, which answers queries until its successor is filled. It does not
 * outlive the process, because no barrier could show that its disk is not old. One thread changes
 * it; any thread reads.
 */
final class PreviousReplica {
  private static final Logger LOG = LoggerFactory.getLogger(PreviousReplica.class);

  private final Path directory;
  private final RocksSettings settings;
  private final ImageDirectory images;
  private volatile @Nullable Replica replica;

  PreviousReplica(Path directory, RocksSettings settings, ImageDirectory images) {
    this.images = images;
    this.directory = directory;
    this.settings = settings;
    Directories.deleteDirectory(directory);
  }

  /**
   * Takes over the closed replica in {@code source}, unless it lacks writes up to {@code
   * sequenceNumber}.
   */
  void adoptReplica(Path source, long sequenceNumber) {
    discardReplica();
    try {
      Files.move(source, directory);
      Replica reopened = new Replica(directory, settings, images);
      if (reopened.getWriterSnapshot().getSequenceNumber() < sequenceNumber) {
        reopened.close();
        throw new IOException("it was not flushed up to sequenceNumber=" + sequenceNumber);
      }
      replica = reopened;
    } catch (IOException | ReplicaException e) {
      LOG.warn("Cannot answer from the previous log's replica: {}", e.getMessage());
      Directories.deleteDirectory(directory);
    }
  }

  boolean isAnswering() {
    Replica current = replica;
    return current != null && current.getCorruption() == null;
  }

  @Nullable ReplicaSnapshot tryOpenSnapshot() {
    Replica current = replica;
    return current == null || !isAnswering() ? null : current.tryOpenSnapshot();
  }

  void discardReplica() {
    Replica current = replica;
    if (current != null) {
      replica = null;
      current.close();
      Directories.deleteDirectory(directory);
    }
  }
}

package io.sablewire.failover.agent;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.failover.rules.History;
import io.sablewire.runtime.FileTruncation;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, and its replacement by a copy. Not thread-safe. */
final class DataDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final long DELETED_BYTES_PER_SECOND = 256 << 20;

  private final AgentConfig config;
  private final IntPredicate mayHoldUniqueCommits;
  private final Path path;
  private final Path donorMarker;

  /** Holds the replaced data until PostgreSQL has opened the copy. */
  private final Path previousPath;

  private boolean isUnusable;

  /** {@code mayHoldUniqueCommits} tells by its timeline id whether replaced data must be kept. */
  DataDirectory(AgentConfig config, IntPredicate mayHoldUniqueCommits) throws IOException {
    this.mayHoldUniqueCommits = mayHoldUniqueCommits;
    this.config = config;
    path = config.directory().resolve("data").toRealPath();
    donorMarker = path.resolve("untrusted-pages");
    previousPath = resolveSibling(".previous");
    if (!Files.getAttribute(path, "unix:dev")
        .equals(Files.getAttribute(path.resolveSibling(""), "unix:dev"))) {
      throw new UsageException(
          "%s is a mount point, but a copy must replace it: mount its parent directory", path);
    }
    String pattern = path.getFileName() + ".{copy,deleted}-*";
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(path.resolveSibling(""), pattern)) {
      entries.forEach(DataDirectory::deleteInBackground);
    }
  }

  Path getPath() {
    return path;
  }

  TimelineFiles getTimelineFiles() {
    return new TimelineFiles(path.resolve("pg_wal"));
  }

  ReplayedPrefix createReplayedPrefix(int segmentBytes) {
    return new ReplayedPrefix(getTimelineFiles(), segmentBytes, new WalDump(config, segmentBytes));
  }

  boolean hasUsableData() {
    return !isUnusable && Files.exists(path.resolve("PG_VERSION"));
  }

  /** Returns whether a server has run on this data, unlike on a new backup. */
  boolean hasUsedData() {
    return hasUsableData() && !isBootstrapData() && !Files.exists(path.resolve("backup_label"));
  }

  boolean isBootstrapData() {
    return Files.exists(path.resolve(FailoverAgent.BOOTSTRAP_FILE));
  }

  void removeBootstrapMark() throws IOException {
    DurableFiles.deleteFile(path.resolve(FailoverAgent.BOOTSTRAP_FILE));
  }

  boolean isDonor() {
    return Files.exists(donorMarker);
  }

  void removeDonorMark() throws IOException {
    DurableFiles.deleteFile(donorMarker);
  }

  void markUnusable(String reason) {
    LOG.warn("The data directory is unusable: {}", reason);
    isUnusable = true;
  }

  /** Makes the data of an ended run that of a standby, and marks a crashed primary's. */
  void inspectStoppedData() throws IOException, InterruptedException {
    if ((!hasUsableData() || isBootstrapData()) && Files.exists(previousPath)) {
      LOG.warn("Restoring the data from before the last copy");
      discardDirectory(path);
      DurableFiles.moveFile(previousPath, path);
      isUnusable = false;
    }
    if (hasUsableData() && !Files.exists(path.resolve("standby.signal"))) {
      Processes.killServerProcesses(path);
      if (!Files.exists(path.resolve("backup_label"))
          && ControlData.readFrom(config, path).filter(ControlData::isCleanlyShutDown).isEmpty()) {
        LOG.warn("This node crashed as a primary, and is a donor until it has copied another");
        DurableFiles.writeFile(donorMarker, "");
      }
      DurableFiles.writeFile(path.resolve("standby.signal"), "");
    }
  }

  /**
   * Returns nothing if the data is unusable. Keeps the local history if {@code history} is null.
   */
  Optional<ControlData> prepareStart(@Nullable History history)
      throws IOException, InterruptedException {
    Processes.killServerProcesses(path);
    inspectStoppedData();
    Optional<ControlData> control = ControlData.readFrom(config, path);
    if (control.isEmpty()) {
      markUnusable("pg_control is missing or damaged");
      return control;
    }
    Files.deleteIfExists(path.resolve("postmaster.pid"));
    Files.createDirectories(path.resolve("pg_wal"));
    for (Path slot : MoreFiles.listFiles(Files.createDirectories(path.resolve("pg_replslot")))) {
      MoreFiles.deleteRecursively(slot, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    // pg_basebackup --write-recovery-conf puts these here, where they override the agent's.
    Path settingsFile = path.resolve("postgresql.auto.conf");
    String settings = Files.exists(settingsFile) ? Files.readString(settingsFile) : "";
    String keptSettings = settings.replaceAll("(?m)^primary_(conninfo|slot_name)\\b.*$", "");
    if (!keptSettings.equals(settings)) {
      DurableFiles.writeFile(settingsFile, keptSettings);
    }
    TimelineFiles files = getTimelineFiles();
    History expected = history == null ? files.readNewestHistory() : history;
    files.writeFiles(expected, expected.findNewest().id());
    files.deleteFilesAfter(expected.findNewest().id());
    int segmentBytes = control.get().getSegmentBytes();
    createReplayedPrefix(segmentBytes).restorePrefix();
    files.completeFirstSegments(expected, control.get().getCheckpointTimelineId(), segmentBytes);
    return control;
  }

  Path createCopyPath() {
    return resolveSibling(".copy-" + UUID.randomUUID());
  }

  void installCopy(Path copy) throws IOException, InterruptedException {
    // Of two directories that PostgreSQL has not opened, the older has this node's commits.
    if (Files.exists(previousPath) || isBootstrapData()) {
      discardDirectory(path);
    } else if (!hasUsableData()) {
      retireData(path, copy);
    } else {
      DurableFiles.moveFile(path, previousPath);
    }
    DurableFiles.moveFile(copy, path);
    isUnusable = false;
  }

  void discardPreviousData() throws IOException, InterruptedException {
    retireData(previousPath, path);
  }

  /** Deletes {@code directory}, unless it may hold commits that {@code replacement} lacks. */
  private void retireData(Path directory, Path replacement)
      throws IOException, InterruptedException {
    Optional<ControlData> control = ControlData.readFrom(config, directory);
    if (control.isPresent()
        && (mayHoldUniqueCommits.test(control.get().getTimelineId())
            || !control
                .map(ControlData::getSystemId)
                .equals(ControlData.readFrom(config, replacement).map(ControlData::getSystemId)))) {
      Path target = resolveSibling(".kept-" + System.currentTimeMillis());
      DurableFiles.moveFile(directory, target);
      LOG.warn(
          "Keeping directory={}: it may hold commits that the primary lacks. Delete it once they are not needed",
          target);
    } else {
      discardDirectory(directory);
    }
  }

  void discardDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      Path target = resolveSibling(".deleted-" + UUID.randomUUID());
      DurableFiles.moveFile(directory, target);
      deleteInBackground(target);
    }
  }

  private Path resolveSibling(String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  private static void deleteInBackground(Path directory) {
    Thread.ofPlatform().daemon().name("delete").start(() -> deleteGradually(directory));
  }

  private static void deleteGradually(Path directory) {
    try (Stream<Path> files = Files.find(directory, 3, (_, file) -> file.size() > 4 << 20)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          FileTruncation.truncateGradually(channel, DELETED_BYTES_PER_SECOND);
        }
      }
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException | UncheckedIOException | InterruptedException e) {
      LOG.warn("Cannot delete directory={}: {}", directory, e.toString());
    }
  }
}

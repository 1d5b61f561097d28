package io.sablewire.checker.faults;

import static io.sablewire.checker.workload.OperationGenerator.pickElement;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Cluster.Node;
import io.sablewire.checker.client.DatabaseClient;
import io.sablewire.checker.client.HttpCaller;
import io.sablewire.checker.client.LogClient;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.Event.JobRead;
import io.sablewire.checker.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Waits for a step of an import of the giant, and finds the node that works on it. */
record ImportFaults(
    LocalNodes nodes, Clients clients, RandomGenerator random, String domain, long zoneId) {
  /** Some steps last only a few milliseconds. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** The zone may move to another shard, so each connection is used only for this long. */
  private static final Duration CONNECTION_LIFETIME = Duration.ofSeconds(20);

  private static final String SELECT_JOB =
      """
      SELECT id, state, generation, needs_image, is_staged FROM import_jobs
      WHERE zone_id = ? AND state IN ('loading', 'loaded', 'committed') ORDER BY id DESC LIMIT 1
      """;

  /** {@code imageFiles} are the copies of the job's image that exist. */
  record Job(long id, List<Path> imageFiles) {}

  /**
   * Returns the nodes of {@code candidates} that a fault may hit. It chooses among them only at the
   * step, with {@link #selectNode}, when there is no time for these requests.
   */
  List<Node> listInvolvedNodes(List<Node> candidates) throws IOException, InterruptedException {
    return switch (candidates.getFirst().role()) {
      case "builder" -> {
        // The low byte of a zone id is its logical partition.
        int partition =
            (int) (zoneId % DatabaseClient.PARTITION_COUNT % LogClient.CHANGE_PARTITION_COUNT);
        yield Retries.callUntilSuccess(
            () -> {
              String clientId = clients.log().findBuilderClientId(partition);
              return List.of(
                  candidates.stream()
                      .filter(node -> (clientId + "-").contains(node.name() + "-"))
                      .findAny()
                      .orElseThrow(() -> new IOException("No node has clientId=" + clientId)));
            });
      }
      case "database" -> {
        int shard = Retries.callUntilSuccess(() -> clients.database().findShard(zoneId));
        List<String> primaries = nodes.listPrimaries();
        yield candidates.stream()
            .filter(node -> Objects.equals(node.shard(), shard))
            .filter(node -> primaries.isEmpty() || primaries.contains(node.name()))
            .toList();
      }
      default -> candidates;
    };
  }

  /** Prefers the API node that has the request, and an edge node that has the image. */
  Node selectNode(List<Node> candidates, Job job) {
    Optional<String> importUrl = clients.api().findImportUrl(zoneId);
    List<Node> apiNodes = clients.cluster().findNodes("api");
    int apiIndex = importUrl.map(clients.cluster().apiUrls()::indexOf).orElse(-1);
    List<Node> preferred =
        candidates.stream()
            .filter(
                node ->
                    (apiIndex >= 0 && apiNodes.get(apiIndex).name().equals(node.name()))
                        || job.imageFiles().stream()
                            .anyMatch(file -> file.startsWith(resolveImageDirectory(node))))
            .toList();
    return pickElement(random, preferred.isEmpty() ? candidates : preferred);
  }

  /** Returns as soon as a job that began after this call is at {@code step}. */
  Job waitForStep(ImportStep step) throws IOException, InterruptedException {
    return Retries.callUntilSuccess(() -> pollJobs(step));
  }

  private Job pollJobs(ImportStep step) throws IOException, SQLException, InterruptedException {
    int shard = clients.database().findShard(zoneId);
    try (Connection connection = clients.database().openConnection(shard, "primary");
        PreparedStatement statement = connection.prepareStatement(SELECT_JOB)) {
      statement.setLong(1, zoneId);
      long firstJobId = -1;
      long jobId = -1;
      Set<Path> oldFiles = Set.of();
      for (Stopwatch stopwatch = Stopwatch.createStarted();
          stopwatch.elapsed().compareTo(CONNECTION_LIFETIME) < 0;
          Thread.sleep(POLL_INTERVAL)) {
        try (ResultSet row = statement.executeQuery()) {
          if (!row.next()) {
            continue;
          }
          Set<Path> files = listImageFiles();
          if (row.getLong("id") != jobId || row.getString("state").equals("loading")) {
            jobId = row.getLong("id");
            firstJobId = firstJobId < 0 ? jobId : firstJobId;
            oldFiles = files;
          }
          List<Path> newFiles = List.copyOf(Sets.difference(files, oldFiles));
          if (jobId != firstJobId && findStep(row, !newFiles.isEmpty()) == step) {
            return new Job(jobId, newFiles);
          }
        }
      }
    }
    throw new IOException("No import of zoneId=%d was at step=%s".formatted(zoneId, step));
  }

  private static @Nullable ImportStep findStep(ResultSet job, boolean hasImage)
      throws SQLException {
    String state = job.getString("state");
    if (state.equals("loading")) {
      return job.getLong("generation") == 0 ? ImportStep.UPLOAD : ImportStep.LOAD;
    } else if (!job.getBoolean("needs_image")) {
      return null;
    } else if (state.equals("committed")) {
      return ImportStep.SWITCH;
    } else if (job.getBoolean("is_staged")) {
      return ImportStep.COMMIT;
    }
    return hasImage ? ImportStep.DISTRIBUTION : ImportStep.COMPILE;
  }

  void cancelJob(Job job) throws IOException, InterruptedException {
    long start = History.readClock();
    HttpCaller.Response response =
        Retries.callUntilSuccess(
            () -> {
              HttpCaller.Response reply = clients.api().cancelImportJob(zoneId, job.id());
              if (reply.statusCode() >= 300 && reply.statusCode() != 409) {
                throw new IOException("Cannot cancel %s: %s".formatted(job, reply));
              }
              return reply;
            });
    boolean isCancelled = response.statusCode() != 409;
    clients
        .history()
        .appendEvent(new Count(isCancelled ? "cancelled_imports" : "late_cancellations", 1));
    if (isCancelled) {
      clients
          .history()
          .appendEvent(JobRead.parse(domain, start, History.JSON.readTree(response.body())));
    }
  }

  /** Deletes all images of {@code node}. A running node can still read those that it has mapped. */
  static void deleteImages(Node node) throws IOException {
    for (Path file : listImageFiles(node)) {
      Files.deleteIfExists(file);
    }
  }

  /** Keeps {@code targets} from storing images, by a file at the path of their directory. */
  static void blockImages(List<Node> targets, Duration duration)
      throws IOException, InterruptedException {
    List<Path> directories = new ArrayList<>();
    try {
      for (Node node : targets) {
        Path directory = Files.createDirectories(resolveImageDirectory(node));
        Files.move(directory, resolveMovedDirectory(directory));
        Files.createFile(directory);
        directories.add(directory);
      }
      Thread.sleep(duration);
    } finally {
      for (Path directory : directories) {
        Files.delete(directory);
        Files.move(resolveMovedDirectory(directory), directory);
      }
    }
  }

  private Set<Path> listImageFiles() throws IOException {
    Set<Path> files = new HashSet<>();
    for (Node node : clients.cluster().findNodes("edge")) {
      files.addAll(listImageFiles(node));
    }
    return files;
  }

  private static List<Path> listImageFiles(Node node) throws IOException {
    Path directory = resolveImageDirectory(node);
    return Files.isDirectory(directory) ? MoreFiles.listFiles(directory) : List.of();
  }

  private static Path resolveImageDirectory(Node node) {
    return Path.of(node.dataDirectory(), "images");
  }

  private static Path resolveMovedDirectory(Path directory) {
    return directory.resolveSibling("images.blocked");
  }
}

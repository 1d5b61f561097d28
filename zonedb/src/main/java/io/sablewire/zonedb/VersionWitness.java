package io.sablewire.zonedb;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the latest changes that this node has seen committed on one shard. A shard cannot tell
 * that it has gone back; if it lacks one of these changes, it has, and all its domains skip the
 * version numbers that they may have used. Thread-safe. See journal/version-skips.md.
 */
public final class VersionWitness {
  private static final Logger LOG = LoggerFactory.getLogger(VersionWitness.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed("witness", 1, Duration.ofSeconds(15), Map.of());

  private static final String READ_LATEST_CHANGE =
      """
      SELECT domain, version, history_token, get_total_skip((zone_id & 255)::int) AS total_skip
      FROM (SELECT * FROM changes ORDER BY transaction_id DESC LIMIT 1) AS latest
      WHERE (zone_id & 255)::int = ANY (get_owned_partitions())
      """;

  /** A plain index lookup for each change, at a third of the cost of the checks themselves. */
  private static final String DETECT_SKIPS =
      """
      SELECT WHERE EXISTS (SELECT FROM version_skips) OR EXISTS (
        SELECT FROM (SELECT unnest(?::text[]) AS domain, unnest(?::bigint[]) AS version,
          unnest(?::bigint[]) AS token) AS seen
        WHERE token IS DISTINCT FROM (SELECT history_token FROM changes
          WHERE domain = seen.domain COLLATE "C" AND version = seen.version))
      """;

  /** {@code totalSkip} is that of the domain's partition when the change was seen. */
  private record SeenChange(DnsName domain, DomainVersion version, long totalSkip) {
    static SeenChange parseLine(String line) {
      List<String> fields = Splitter.on(' ').limit(4).splitToList(line);
      return new SeenChange(
          DnsName.parse(fields.get(3)),
          new DomainVersion(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1))),
          Long.parseLong(fields.get(2)));
    }

    String formatLine() {
      return version.number() + " " + version.historyToken() + " " + totalSkip + " " + domain;
    }
  }

  private final Shard shard;
  // Guarded by this: the last change of this node, and the latest of any writer at the last poll.
  private List<SeenChange> ownChanges = List.of();
  private List<SeenChange> polledChanges = List.of();

  private volatile boolean expectsSkips;

  VersionWitness(Shard shard) {
    this.shard = shard;
  }

  /**
   * Adds a query that runs {@code onDetection} unless the shard has all remembered changes and has
   * never skipped a version. If it does not run, {@link #addChecks} would do nothing.
   */
  public void addDetection(Pipeline pipeline, Runnable onDetection) {
    List<SeenChange> changes = listChanges();
    pipeline.addQuery(
        DETECT_SKIPS,
        _ -> onDetection.run(),
        Pipeline.toTexts(changes, SeenChange::domain),
        Pipeline.toLongs(changes, seen -> seen.version().number()),
        Pipeline.toLongs(changes, seen -> seen.version().historyToken()));
  }

  /** Returns whether the last commit's partition had skips, which makes a detection pointless. */
  public boolean expectsSkips() {
    return expectsSkips;
  }

  /** Adds the statements that make the shard skip versions if it has lost a remembered change. */
  public Pipeline addChecks(Pipeline pipeline) {
    for (SeenChange seen : listChanges()) {
      pipeline.addQuery(
          "SELECT WHERE skip_if_change_is_lost(?, ?, ?, ?, ?)",
          _ ->
              LOG.warn(
                  "shard={} has lost version={} of domain={}; the next change of each domain skips the numbers that may have been used",
                  shard.getIndex(),
                  seen.version().number(),
                  seen.domain()),
          seen.domain().toString(),
          Partitions.getPartition(seen.domain()),
          seen.version().number(),
          seen.version().historyToken(),
          seen.totalSkip());
    }
    return pipeline;
  }

  /** Call it only after the commit of a transaction that ran the checks or the detection. */
  public synchronized void recordCommit(Change change, long totalSkip) {
    ownChanges = List.of(new SeenChange(change.domain(), change.version(), totalSkip));
    expectsSkips = totalSkip > 0;
  }

  private synchronized List<SeenChange> listChanges() {
    return Stream.concat(ownChanges.stream(), polledChanges.stream()).distinct().toList();
  }

  /** Remembers the changes that {@link #runPolls} has stored. Call it before the first write. */
  public synchronized void loadChanges(Path file) {
    try {
      polledChanges = Files.readAllLines(file).stream().map(SeenChange::parseLine).toList();
    } catch (NoSuchFileException _) {
      LOG.debug("file={} does not exist yet", file);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot read the last seen changes in file={}: {}", file, e.toString());
    }
  }

  /**
   * Follows the changes of all writers, and stores the latest in {@code file}, until interrupted.
   */
  public void runPolls(Path file) throws InterruptedException {
    List<SeenChange> storedChanges = List.of();
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      try {
        if (shard.hasPrimary()) {
          pollChanges();
        }
      } catch (SQLException e) {
        LOG.debug("Cannot read the latest change of shard={}", shard.getIndex(), e);
      }
      List<SeenChange> changes = listChanges();
      if (!changes.equals(storedChanges)) {
        storeChanges(file, changes);
        storedChanges = changes;
      }
    }
  }

  /** Checks the remembered changes, and remembers the shard's latest one. */
  @VisibleForTesting
  public void pollChanges() throws SQLException {
    List<SeenChange> latest = new ArrayList<>();
    try (PrimaryConnection connection = shard.getUnconfirmedConnection(PROFILE)) {
      addChecks(new Pipeline().addFence(shard, IntStream.empty()))
          .addQuery(
              READ_LATEST_CHANGE,
              row ->
                  latest.add(
                      new SeenChange(
                          DnsName.parse(row.getString("domain")),
                          Rows.readVersion(row),
                          row.getLong("total_skip"))))
          .execute(connection);
      synchronized (this) {
        if (latest.isEmpty() || latest.equals(polledChanges)) {
          return;
        }
      }
      // A failover may lose a change that no standby has, but no client was told its version.
      connection.confirmReads();
    }
    synchronized (this) {
      polledChanges = latest;
    }
  }

  /** Only logs a failure, because a node with a full disk must keep serving. */
  private static void storeChanges(Path file, List<SeenChange> changes) {
    try {
      Path temporaryFile = Path.of(file + ".new");
      MoreFiles.createParentDirectories(file);
      Files.write(
          temporaryFile,
          changes.stream().map(SeenChange::formatLine).toList(),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot store the last seen changes in file={}: {}", file, e.toString());
    }
  }
}

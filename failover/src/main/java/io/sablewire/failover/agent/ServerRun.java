package io.sablewire.failover.agent;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.sablewire.failover.rules.History;
import io.sablewire.failover.rules.History.Position;
import io.sablewire.failover.rules.Observation;
import io.sablewire.failover.rules.Observation.Server;
import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.runtime.ReachabilityReports;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of PostgreSQL, from its start as a standby to its exit. Not thread-safe. */
final class ServerRun {
  private static final Logger LOG = LoggerFactory.getLogger(ServerRun.class);
  private static final Duration STUCK_TIMEOUT = Timeouts.scaleMillis(3000);
  private static final int MIN_FAILED_STREAM_COUNT = 10;

  /** About 10 s in which a consistent server lacks the WAL for its first snapshot. */
  private static final int MAX_UNOPENED_WAIT_COUNT = 400;

  private static final String PROGRESS_QUERY =
      """
      SELECT pg_last_wal_replay_lsn() - '0/0',
        coalesce(extract(epoch FROM clock_timestamp() - last_msg_receipt_time) * 1000, -1)
      FROM pg_stat_get_wal_receiver()
      """;

  private static final String STREAMING_QUERY =
      "SELECT status = 'streaming' FROM pg_stat_get_wal_receiver()";

  /** The session of a node that has lost power stays open, so only recent probes count. */
  static final String REPORTS_QUERY =
      """
      SELECT application_name FROM pg_stat_activity
      WHERE usename = current_user AND starts_with(application_name, '%s')
        AND state_change > now() - interval '%d ms'
      """
          .formatted(ReachabilityReports.PREFIX, Timeouts.scaleMillis(2000).toMillis());

  private record Progress(long replayedLsn, long messageAgeMillis) {}

  private final AgentConfig config;
  private final DataDirectory data;
  private final Run run;
  private final ServerSettings settings;
  private final ServerLog log;
  private final AgentSession session;
  private final ReplicationSlots slots;
  private final CopySlots copySlots;
  private final ReplayedPrefix replayedPrefix;
  private final Process process;
  private final Thread logReader;
  private final Stopwatch replayIdleTime;
  private int settingsVersion = 1;
  private int reloadedVersion = 1;
  private @Nullable Run source;
  private boolean hasOpened;
  private boolean acceptsClients;
  private Progress progress = new Progress(0, -1);
  private int attemptCountAtProgress;
  private boolean isStuck;
  private List<String> clientReports = List.of();
  private @Nullable History promotedHistory;
  private boolean isPromotionComplete;

  /** Starts the server, which ends with the calling thread. */
  ServerRun(
      AgentConfig config,
      DataDirectory data,
      ControlData control,
      AwakeClock clock,
      Runnable listener)
      throws IOException {
    this.config = config;
    this.data = data;
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    run = new Run(config.node(), config.address(), id);
    settings = new ServerSettings(config, run, control);
    log = new ServerLog(listener);
    session = new AgentSession(config);
    slots = new ReplicationSlots(session, clock, id);
    copySlots = new CopySlots(session, clock);
    replayedPrefix = data.createReplayedPrefix(control.getSegmentBytes());
    replayIdleTime = Stopwatch.createStarted(clock);
    settings.writeParameters(null, settingsVersion);
    settings.writeAuthenticationRules(false);
    process = Processes.startProgram(config, "postgres", settings.createArguments(data.getPath()));
    var _ = process.onExit().thenRun(listener);
    logReader =
        Thread.ofPlatform()
            .daemon()
            .name("log")
            .start(() -> log.forwardLines(process.getInputStream(), System.err::println));
  }

  ServerLog getLog() {
    return log;
  }

  ReplicationSlots getSlots() {
    return slots;
  }

  /** The log ends if its collector is killed, and the run cannot be observed without it. */
  boolean isAlive() {
    return process.isAlive() && logReader.isAlive();
  }

  boolean isStuck() {
    return isStuck;
  }

  /** Returns the age of the last message from {@code sender}, or null if it is not connected. */
  @Nullable Duration findMessageAge(@Nullable Run sender) {
    return source != null && source.equals(sender) && progress.messageAgeMillis() >= 0
        ? Duration.ofMillis(progress.messageAgeMillis())
        : null;
  }

  /** Returns whether this run is {@code primary}, or is connected to it. */
  boolean isOrFollows(@Nullable Run primary) {
    if (run.equals(primary)) {
      return isPromotionComplete && isAlive();
    }
    try {
      return source != null
          && source.equals(primary)
          && session.queryRow(STREAMING_QUERY, row -> row.getBoolean(1));
    } catch (SQLException _) {
      return false;
    }
  }

  /**
   * Returns whether all API nodes, or all builders, that probe this standby have lost {@code
   * other}.
   */
  boolean areClientsCutOff(Run other) {
    return ReachabilityReports.isAnyRoleCutOff(
        clientReports, HostAndPort.fromString(other.address()));
  }

  Server observeServer(ShardState state, boolean isDiskDegraded)
      throws IOException, InterruptedException {
    try {
      if (!log.isConsistent()) {
        return new Observation.Recovering();
      }
      reloadSettings();
      Server server = promotedHistory == null ? observeStandby(state) : observePrimary(state);
      boolean lacksStandby =
          server instanceof Observation.Primary primary
              && primary.slots().values().stream().allMatch(Observation.Slot::isSilent);
      session.publishStatus(
          acceptsClients && state.trustsRun(run) && !lacksStandby, isDiskDegraded);
      copySlots.dropUnneededSlots(state);
      return server;
    } catch (SQLException e) {
      if (hasOpened) {
        LOG.warn("Cannot query run={}: {}", run, e.getMessage());
      }
      isStuck |= !hasOpened && log.countWaits(settingsVersion) > MAX_UNOPENED_WAIT_COUNT;
      return promotedHistory == null
          ? new Observation.Recovering()
          : new Observation.Primary(run, acceptsClients, Map.of(), false);
    }
  }

  private Server observeStandby(ShardState state)
      throws SQLException, IOException, InterruptedException {
    // Read first: only after the second wait is the position final.
    boolean hasReplayEnded = log.countWaits(settingsVersion) >= 2;
    Progress next = session.queryRow(PROGRESS_QUERY, r -> new Progress(r.getLong(1), r.getLong(2)));
    if (!hasOpened) {
      data.discardPreviousData();
      hasOpened = true;
    }
    trackProgress(next);
    replayedPrefix.restoreIfPassed(
        source == null && hasReplayEnded ? Long.MAX_VALUE : next.replayedLsn());
    clientReports = session.queryRows(REPORTS_QUERY, row -> row.getString(1));
    if (source != null) {
      // A standby with a source has no slots.
      return new Observation.Streaming(run, acceptsClients, Map.of(), source, next.replayedLsn());
    }
    if (!hasReplayEnded) {
      session.executeStatement("SELECT pg_wal_replay_resume()");
      return new Observation.Recovering();
    }
    Position position = new Position(readTimelineId(), next.replayedLsn());
    return new Observation.Fenced(run, acceptsClients, slots.observeSlots(state, false), position);
  }

  /** Counts failed attempts, not time alone, so that a slow disk or link starts no copy. */
  private void trackProgress(Progress next) {
    int attemptCount = log.countStreamAttempts();
    boolean hasAdvanced = next.replayedLsn() != progress.replayedLsn();
    boolean isTimedOut = replayIdleTime.elapsed().compareTo(STUCK_TIMEOUT) >= 0;
    if (hasAdvanced) {
      isStuck = false;
    } else if (isTimedOut
        && source != null
        && attemptCount - attemptCountAtProgress >= MIN_FAILED_STREAM_COUNT) {
      LOG.warn("Replay is stuck at lsn={}", next.replayedLsn());
      isStuck = true;
    }
    if (hasAdvanced || isTimedOut || source == null) {
      attemptCountAtProgress = attemptCount;
      replayIdleTime.reset().start();
    }
    progress = next;
  }

  private Server observePrimary(ShardState state) throws SQLException, IOException {
    if (!isPromotionComplete
        && promotedHistory != null
        && !session.queryRow("SELECT pg_is_in_recovery()", row -> row.getBoolean(1))) {
      History.Timeline actual = data.getTimelineFiles().readNewestHistory().findNewest();
      if (!actual.equals(promotedHistory.findNewest()) || readTimelineId() != actual.id()) {
        // This WAL is outside the recorded history, although its timeline id may be in it.
        Processes.sendSignal(process, Processes.SIGQUIT);
        DurableFiles.deleteFile(data.getPath().resolve("PG_VERSION"));
        throw new IOException(
            "Promoted to %s instead of %s".formatted(actual, promotedHistory.findNewest()));
      }
      // PostgreSQL may have left out an empty timeline.
      data.getTimelineFiles().writeFiles(promotedHistory, actual.id());
      isPromotionComplete = true;
    }
    return new Observation.Primary(
        run, acceptsClients, slots.observeSlots(state, isPromotionComplete), isPromotionComplete);
  }

  private int readTimelineId() throws SQLException {
    return session.queryRow("IDENTIFY_SYSTEM", row -> row.getInt("timeline"));
  }

  /** Runs in the thread of {@link ConnectionGate}, while the WAL receiver waits to connect. */
  boolean saveReplayedPrefix() throws IOException, SQLException {
    long lsn = session.queryRow(PROGRESS_QUERY, row -> row.getLong(1));
    return replayedPrefix.savePrefix(new Position(readTimelineId(), lsn));
  }

  /** Makes a fenced server follow {@code history} by streaming from {@code next}. */
  void startStreaming(Run next, History history) throws IOException, SQLException {
    TimelineFiles files = data.getTimelineFiles();
    // First: once it has requested the new timeline, replay ignores the old one's segments.
    files.abandonPartialRecord(
        history, progress.replayedLsn(), log.getAwaitedLsn(), settings.control().getSegmentBytes());
    files.writeFiles(history, history.findNewest().id());
    changeSource(next);
  }

  /** Streams from {@code next}, or from no server if it is null. */
  void changeSource(@Nullable Run next) throws IOException, SQLException {
    settings.writeParameters(next, settingsVersion + 1);
    settingsVersion++;
    source = next;
    progress = new Progress(progress.replayedLsn(), -1);
    reloadSettings();
  }

  void changeClientAccess(boolean isAccepting) throws IOException, SQLException {
    settings.writeAuthenticationRules(isAccepting);
    slots.resetBarrier();
    acceptsClients = isAccepting;
    reloadedVersion = 0;
    reloadSettings();
    if (!isAccepting) {
      // A session that ends while it waits for a standby would make its commit visible.
      session.executeStatement(
          """
          SELECT pg_terminate_backend(pid) FROM pg_stat_activity
          WHERE datname = '%s' AND wait_event IS DISTINCT FROM 'SyncRep'
          """
              .formatted(config.database()));
    }
  }

  /** A failed reload is repeated before the next observation. */
  private void reloadSettings() throws SQLException {
    if (reloadedVersion != settingsVersion) {
      session.executeStatement("SELECT pg_reload_conf()");
      reloadedVersion = settingsVersion;
    }
  }

  /** Requests the promotion to the newest timeline of {@code history}. May be repeated. */
  void promoteServer(History history) throws IOException, SQLException {
    if (promotedHistory == null) {
      data.getTimelineFiles().writeFiles(history, history.findNewest().id() - 1);
      promotedHistory = history;
    }
    session.executeStatement("SELECT pg_promote(false) WHERE pg_is_in_recovery()");
  }

  /** Ends the run as a crash would, and returns when its log has been read. */
  void killServer() throws IOException, InterruptedException {
    Processes.sendSignal(process, Processes.SIGQUIT);
    process.waitFor(Timeouts.scaleMillis(1000));
    Processes.killServerProcesses(data.getPath());
    process.toHandle().destroyForcibly();
    process.waitFor();
    logReader.join(Timeouts.scaleMillis(1000));
    replayedPrefix.close();
    try {
      session.close();
    } catch (SQLException _) {
      // The server has closed the connection.
    }
  }

  void shutDownServer() throws InterruptedException {
    try {
      if (isPromotionComplete) {
        // The standbys elect a successor after the shutdown checkpoint, which this one shortens.
        session.executeStatement("CHECKPOINT");
      }
      session.close();
    } catch (SQLException e) {
      LOG.warn("Cannot checkpoint before the shutdown: {}", e.getMessage());
    }
    Processes.sendSignal(process, Processes.SIGINT);
    process.waitFor();
    logReader.join(Timeouts.scaleMillis(1000));
  }
}

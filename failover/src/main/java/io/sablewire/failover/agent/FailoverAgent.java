package io.sablewire.failover.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.failover.rules.Action;
import io.sablewire.failover.rules.Action.Command;
import io.sablewire.failover.rules.FailoverRules;
import io.sablewire.failover.rules.History;
import io.sablewire.failover.rules.Observation;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Observation.Request;
import io.sablewire.failover.rules.Observation.Running;
import io.sablewire.failover.rules.Observation.Server;
import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.StoredRecord;
import io.sablewire.failover.rules.StoredRecord.Claim;
import io.sablewire.failover.rules.StoredRecord.Restart;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one database node: observes it, and executes what {@link FailoverRules} decides. */
public final class FailoverAgent {
  /** This file in a node's directory asks for its promotion without an election. */
  public static final String FORCE_PROMOTION_FILE = "force-promotion";

  /** This file in a data directory marks a new database that has never been a primary. */
  public static final String BOOTSTRAP_FILE = "bootstrap-data";

  /** The name of the agent's session while its server is the primary or a voter. */
  public static final String READY_SESSION_NAME = "failover-agent-ready";

  private static final Logger LOG = LoggerFactory.getLogger(FailoverAgent.class);
  private static final Duration MIN_POLL_INTERVAL = Timeouts.scaleMillis(10);
  private static final Duration MAX_POLL_INTERVAL = Timeouts.scaleMillis(500);
  private static final Duration UNSTABLE_POLL_INTERVAL = Timeouts.scaleMillis(100);
  private static final int MAX_STARTUP_FAILURE_COUNT = 3;

  private final AgentConfig config;
  private final ShardStore store;
  private final MemberComparison members;
  private final DataDirectory data;
  private final ForceFile forceFile;

  /** The operator's statement that this node's disk is no old copy. It never forces a promotion. */
  private final Path diskConfirmationFile;

  private final RememberedRecord remembered;
  private final StoreContinuity continuity;
  private final String agentId = UUID.randomUUID().toString();
  private final AwakeClock clock = new AwakeClock();
  private final DiskProbe disk;
  private final List<DiskReserve> reserves;
  private final Semaphore events = new Semaphore(0);
  private final Backoff restartBackoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(3));
  private final Backoff copyBackoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(15));
  private long nextCopyNanos;
  private volatile @Nullable ServerRun server;
  private @Nullable BaseBackup backup;
  private @Nullable PrimaryProbe probe;
  private @Nullable Run failedCopySource;
  private int startupFailureCount;
  private boolean hasRewrittenRecord;
  private boolean hasHeldName;

  /** Whether the remembered record is known to include all that this node has ever acted on. */
  private boolean hasCaughtUp;

  private long lastChangeNanos = System.nanoTime();
  private String lastMessage = "";
  private volatile boolean isStopping;

  public FailoverAgent(AgentConfig config, HttpClient storeClient) throws IOException {
    this.config = config;
    store = new ShardStore(storeClient, config.storeUrls(), config.storeKey());
    members = new MemberComparison(storeClient, config.storeUrls());
    data = new DataDirectory(config, id -> store.getRecord().mayLackCommitsOf(id));
    forceFile = new ForceFile(config.directory().resolve(FORCE_PROMOTION_FILE), clock);
    diskConfirmationFile = config.directory().resolve("disk-is-current");
    // An old disk could bring back the confirmation of an earlier start.
    Files.deleteIfExists(diskConfirmationFile);
    remembered = new RememberedRecord(config.directory());
    continuity = new StoreContinuity(config, storeClient, events::release);
    disk = new DiskProbe(data.getPath().resolveSibling("disk-probe"), clock);
    // The data directory may be a link to another file system.
    reserves =
        Stream.of(config.directory().toRealPath(), data.getPath().resolveSibling(""))
            .distinct()
            .map(directory -> new DiskReserve(directory.resolve("disk-reserve")))
            .toList();
  }

  /** Returns after SIGTERM, once PostgreSQL has shut down. */
  public void runAgent() throws InterruptedException {
    CountDownLatch stopped = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> requestStop(stopped)));
    try {
      startThread("clock", clock::runSteps);
      startThread("disk-probe", disk::runProbes);
      startThread("writeback", () -> new TableWriteback(data.getPath()).runWriteback());
      startThread("wal-release", () -> new WalRelease(data.getPath()).runReleases());
      startThread("etcd-leadership", this::keepStoreLeaderOffDegradedDisk);
      startThread("etcd-comparison", members::removeDivergedMembers);
      startThread("etcd-continuity", continuity::runChecks);
      runSteps();
      if (backup != null) {
        backup.abortCopy();
      }
      if (server != null) {
        server.shutDownServer();
      }
    } finally {
      stopped.countDown();
    }
  }

  private void requestStop(CountDownLatch stopped) {
    isStopping = true;
    events.release();
    Uninterruptibles.awaitUninterruptibly(stopped);
  }

  private void runSteps() throws InterruptedException {
    boolean isRecordCurrent = false;
    ConnectionGate gate = null;
    while (!isStopping) {
      if (gate == null || gate.isAbandoned()) {
        gate = new ConnectionGate(config.directory(), this::prepareStream);
        startThread("connection-gate", gate::serveConnections);
      }
      Duration delay = UNSTABLE_POLL_INTERVAL;
      try {
        boolean isStoreReachable = isRecordCurrent || refreshRecord();
        isRecordCurrent = false;
        ShardState state = store.getState();
        Observation local = observeNode(state, isStoreReachable && hasCaughtUp);
        if (isStoreReachable && exchangeConfirmations(local.request().isForce())) {
          continue;
        }
        Action action = FailoverRules.decideAction(store.getRecord(), local);
        // Each attempt makes the source write a checkpoint.
        if (action instanceof Action.Copy && (disk.isFull() || clock.read() < nextCopyNanos)) {
          action = Command.WAIT;
        }
        // The operator may have seen the primary fail before this node's probe has.
        if (action instanceof Action.DiscardForce
            && forceFile.mayPostdateAnswer(local.primaryHealth())) {
          action = Command.WAIT;
        }
        if (action != Command.WAIT) {
          logOnce(action.toString());
          reserves.forEach(DiskReserve::releaseIfFull);
          executeAction(action, state, local);
          isRecordCurrent = isStoreReachable;
          lastChangeNanos = System.nanoTime();
        }
        // A promotion is requested again until it is complete.
        delay =
            action == Command.WAIT || action == Command.PROMOTE
                ? selectPollInterval(state, local)
                : Duration.ZERO;
        isRecordCurrent &= delay.isZero();
      } catch (IOException | SQLException e) {
        logOnce("Step failed: " + e);
        reserves.forEach(DiskReserve::releaseIfFull);
      }
      reserves.forEach(DiskReserve::refillReserve);
      if (events.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS)) {
        events.drainPermits();
        lastChangeNanos = System.nanoTime();
      }
    }
  }

  /** Polls quickly just after a change, when a peer's next step is likely. */
  private Duration selectPollInterval(ShardState state, Observation local) {
    boolean isStable =
        !state.isElecting()
            && state.standbys().values().stream().allMatch(ShardState.Standby::isVoter)
            && local.server() instanceof Running running
            && state.trustsRun(running.run())
            && (probe == null || local.primaryHealth() == PrimaryHealth.HEALTHY);
    Duration maxInterval = isStable ? MAX_POLL_INTERVAL : UNSTABLE_POLL_INTERVAL;
    long quietNanos = System.nanoTime() - lastChangeNanos;
    return Duration.ofNanos(
        Math.clamp(quietNanos / 16, MIN_POLL_INTERVAL.toNanos(), maxInterval.toNanos()));
  }

  private boolean refreshRecord() throws InterruptedException {
    try {
      ShardState previous = store.getState();
      store.refreshState();
      if (!hasRewrittenRecord) {
        // A new revision voids any update that an earlier agent of this node left in transit.
        store.updateState(store.getState());
        hasRewrittenRecord = true;
      }
      rememberRecord();
      if (!store.getState().equals(previous)) {
        lastChangeNanos = System.nanoTime();
      }
      return true;
    } catch (IOException e) {
      logOnce(e.toString());
      return false;
    }
  }

  /** Precedes every action on a record, so that this node notices if etcd later loses it. */
  private void rememberRecord() throws IOException, InterruptedException {
    StoredRecord known = remembered.getRecord();
    Claim claim = store.getRecord().findClaim(config.node());
    Claim ownClaim = known.findClaim(config.node());
    if (claim != null && ownClaim != null && claim.generation() > ownClaim.generation()) {
      // A replaced machine would repair a new deployment's record with the previous one's.
      refuseReplacedMachine(claim, ownClaim);
    }
    if (!store.getRecord().descendsFrom(known)) {
      LOG.warn("etcd has lost updates: it has record={} after record={}", store.getRecord(), known);
      store.updateRecord(
          store.getRecord().repairRollback(hasCaughtUp ? config.node() : agentId, known));
      if (!store.getRecord().descendsFrom(known)) {
        throw new IOException("Another node changed the record during its repair");
      }
    }
    claimNodeName(known);
    hasHeldName = true;
    revertForcedPromotion(known);
    if (!store.getRecord().equals(known)) {
      reserves.forEach(DiskReserve::releaseIfFull);
      remembered.saveRecord(store.getRecord());
    }
  }

  /**
   * One old disk can take back both an etcd member and the remembered record. A starting agent
   * therefore acts on no record until etcd's members prove to have kept running, or both peers have
   * confirmed the record, or the operator its disk. Returns whether the step must be repeated.
   *
   * @param isForced whether the force file exists, which stands in for the absent nodes
   */
  private boolean exchangeConfirmations(boolean isForced) throws IOException, InterruptedException {
    StoredRecord record = store.getRecord();
    StoredRecord next = record;
    Restart restart = record.findRestart(config.node(), agentId);
    if (!hasCaughtUp) {
      StoreContinuity.Result result = continuity.requestCheck();
      boolean isDiskConfirmed = Files.deleteIfExists(diskConfirmationFile);
      if (isDiskConfirmed
          || result == StoreContinuity.Result.CONTINUOUS
          || (restart != null && restart.awaitedNodes().isEmpty())) {
        LOG.info(
            "Caught up with the shard's record: etcdContinuity={} isDiskConfirmed={}",
            result,
            isDiskConfirmed);
        hasCaughtUp = true;
        continuity.startRecording();
        forceFile.restartStartupTimeout();
        return true;
      }
      if (result == StoreContinuity.Result.UNPROVEN || isForced) {
        next = record.announceRestart(config.node(), agentId, config.shardNodes());
      }
    }
    next = next.confirmRestarts(List.of(config.node()));
    if (isForced && !next.equals(next.confirmRestarts(config.shardNodes()))) {
      LOG.warn(
          "The file {} ends the wait of restarts={}",
          FORCE_PROMOTION_FILE,
          next.ancestry().restarts());
      next = next.confirmRestarts(config.shardNodes());
      forceFile.restartStartupTimeout();
    }
    if (!next.equals(record)) {
      store.updateRecord(next);
      rememberRecord();
      return true;
    }
    if (!hasCaughtUp && restart != null) {
      logOnce(
          ("Waiting for nodes=%s to confirm the shard's record, because this disk could be an old copy."
                  + " Start or replace them. If it certainly is none, create file=%s")
              .formatted(restart.awaitedNodes(), diskConfirmationFile));
    }
    return false;
  }

  /** A primary that was cut off from etcd and from the forced node may have kept saving. */
  private void revertForcedPromotion(StoredRecord known) throws IOException, InterruptedException {
    Optional<StoredRecord> reverted = store.getRecord().revertForcedPromotion(config.node(), known);
    if (reverted.isPresent() && server != null && server.isOrFollows(known.state().primary())) {
      LOG.warn(
          "Reverting the forced promotion of run={}: primary={} is still running",
          store.getState().primary(),
          known.state().primary());
      store.updateRecord(reverted.get());
      if (!store.getRecord().equals(reverted.get())) {
        throw new IOException("Another node changed the record before the reversion");
      }
    }
  }

  /** A new machine takes over its node's name, and the machine that it replaces must not run. */
  private void claimNodeName(StoredRecord known) throws IOException, InterruptedException {
    Claim claim = store.getRecord().findClaim(config.node());
    if (claim != null && claim.address().equals(config.address())) {
      return;
    }
    if (claim != null) {
      refuseReplacedMachine(claim, known.findClaim(config.node()));
    }
    StoredRecord claimed =
        store.getRecord().applyClaim(config.node(), config.address(), config.formerHosts().size());
    store.updateRecord(claimed);
    if (!store.getRecord().equals(claimed)) {
      throw new IOException("Another node changed the record before this one claimed its name");
    }
  }

  private void refuseReplacedMachine(Claim claim, @Nullable Claim ownClaim) {
    if (!claim.address().equals(config.address())
        && !claim.equals(ownClaim)
        && (hasHeldName || data.hasUsedData() || !config.succeedsClaim(claim))) {
      throw new UsageException(
          "node=%s was replaced by the machine with address=%s", config.node(), claim.address());
    }
  }

  private Observation observeNode(ShardState state, boolean isStoreReachable)
      throws IOException, InterruptedException {
    collectEndedWork();
    Server observed;
    if (backup != null) {
      observed = backup.observeProgress();
    } else if (server != null) {
      observed = server.observeServer(state, disk.isDegraded());
    } else {
      data.inspectStoppedData();
      observed = data.hasUsableData() ? new Observation.Stopped() : new Observation.NoData();
    }
    if (observed instanceof Running running && state.trustsRun(running.run())) {
      startupFailureCount = 0;
      restartBackoff.reset();
      copyBackoff.reset();
    }
    if (data.isBootstrapData()) {
      forceFile.discardRequest();
    }
    Request request =
        data.isBootstrapData() ? Request.BOOTSTRAP : forceFile.observeRequest(isStoreReachable);
    return new Observation(
        config.node(),
        observed,
        data.isDonor(),
        startupFailureCount >= MAX_STARTUP_FAILURE_COUNT || (server != null && server.isStuck()),
        request,
        request != Request.NONE || state.history() == null
            ? data.getTimelineFiles().readNewestHistory()
            : History.INITIAL,
        observePrimary(state),
        isStoreReachable,
        failedCopySource,
        probe != null && probe.isOwnNodeCutOff());
  }

  private void collectEndedWork() throws IOException, InterruptedException {
    if (server != null
        && (!server.isAlive()
            || server.getLog().needsHigherLimits()
            || server.getLog().findUnusableReason() != null)) {
      ServerLog log = server.getLog();
      stopWork();
      startupFailureCount += log.hasStartupFailed() ? 1 : 0;
      String reason = log.findUnusableReason();
      if (reason != null) {
        data.markUnusable(reason);
      }
      restartBackoff.sleep();
    }
    if (backup != null && backup.isFinished()) {
      if (backup.isComplete()) {
        failedCopySource = null;
        Path copy = backup.getDirectory();
        backup = null;
        data.installCopy(copy);
        startupFailureCount = 0;
        LOG.info("Installed the copy");
      } else {
        stopWork();
        nextCopyNanos = clock.read() + copyBackoff.computeNextDelay().toNanos();
      }
    }
  }

  private PrimaryHealth observePrimary(ShardState state) {
    Run primary = state.primary();
    if (probe != null && !probe.getPrimary().equals(primary)) {
      probe.stopProbing();
      probe = null;
    }
    if (primary == null || primary.node().equals(config.node())) {
      return PrimaryHealth.FAILED;
    }
    if (probe == null) {
      probe = new PrimaryProbe(config, clock, primary, events::release);
      startThread("primary-probe", probe::runProbes);
    }
    if (server != null && server.getLog().pollAheadOfSource()) {
      probe.requestSegmentSwitch();
    }
    return probe.judgeHealth(
        state,
        server == null ? null : server.findMessageAge(primary),
        disk.isFast(),
        server != null && server.areClientsCutOff(primary));
  }

  private void executeAction(Action action, ShardState state, Observation local)
      throws IOException, SQLException, InterruptedException {
    switch (action) {
      case Action.Update(ShardState next) -> {
        store.updateRecord(store.getRecord().applyUpdate(config.node(), next));
        rememberRecord();
      }
      case Action.DiscardForce(String reason) -> {
        LOG.warn("Deleting the file {}: {}", FORCE_PROMOTION_FILE, reason);
        forceFile.discardRequest();
      }
      case Command.ACCEPT_FORCE -> forceFile.acceptRequest();
      case Action.Stream(Run source) ->
          getServer().startStreaming(source, requireNonNull(state.history()));
      case Action.Copy request -> {
        stopWork();
        backup = new BaseBackup(config, clock, request, data.createCopyPath());
        startThread("copy", backup::runCopy);
      }
      case Action.CreateSlot(String runId) -> getServer().getSlots().createSlot(runId);
      case Action.DropSlot(String runId) -> getServer().getSlots().dropSlot(runId);
      case Command.START -> startServer(local.request() == Request.NONE ? state.history() : null);
      case Command.STOP -> stopWork();
      case Command.FENCE -> getServer().changeSource(null);
      case Command.PROMOTE -> {
        data.removeBootstrapMark();
        getServer().promoteServer(requireNonNull(state.history()));
      }
      case Command.ACCEPT_CLIENTS -> getServer().changeClientAccess(true);
      case Command.REFUSE_CLIENTS -> getServer().changeClientAccess(false);
      case Command.TRUST_PAGES -> data.removeDonorMark();
      case Command.WAIT -> {}
    }
  }

  private void startServer(@Nullable History history) throws IOException, InterruptedException {
    Optional<ControlData> control;
    try {
      control = data.prepareStart(history);
    } catch (IOException e) {
      startupFailureCount += disk.isFull() ? 0 : 1;
      throw e;
    }
    if (control.isPresent()) {
      server = new ServerRun(config, data, control.get(), clock, events::release);
    }
  }

  private void prepareStream() throws IOException, SQLException {
    ServerRun current = server;
    if (current == null) {
      throw new IOException("no server is running");
    }
    if (current.saveReplayedPrefix()) {
      events.release();
    }
  }

  private ServerRun getServer() {
    return requireNonNull(server);
  }

  private void stopWork() throws IOException, InterruptedException {
    if (server != null) {
      server.killServer();
      server = null;
    }
    if (backup != null) {
      failedCopySource = backup.observeProgress().source();
      Path copy = backup.getDirectory();
      backup.abortCopy();
      backup = null;
      data.discardDirectory(copy);
    }
  }

  /** An etcd leader on this machine's degraded disk would slow down every step of the election. */
  private void keepStoreLeaderOffDegradedDisk() {
    String localUrl = config.findLocalStoreUrl();
    while (localUrl != null) {
      try {
        Thread.sleep(MAX_POLL_INTERVAL);
        if (disk.isDegraded()) {
          store.transferLeadership(localUrl);
        }
      } catch (IOException e) {
        LOG.warn("Cannot transfer etcd's leadership: {}", e.toString());
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private void logOnce(String message) {
    if (!message.equals(lastMessage)) {
      LOG.info("{}", message);
      lastMessage = message;
    }
  }

  private static void startThread(String name, Runnable task) {
    Thread.ofPlatform().daemon().name(name).start(task);
  }
}

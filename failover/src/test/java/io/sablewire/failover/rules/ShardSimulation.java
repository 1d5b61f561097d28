package io.sablewire.failover.rules;

import io.sablewire.failover.rules.Action.Command;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Observation.Request;
import io.sablewire.failover.rules.Observation.Slot;
import io.sablewire.failover.rules.SimulatedNode.AgentFiles;
import io.sablewire.failover.rules.SimulatedNode.Commit;
import io.sablewire.failover.rules.SimulatedNode.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Runs {@link FailoverRules} on three simulated nodes. Pauses and partitions are arbitrary delays
 * between steps, and timeouts that expire at random. After the faults, the shard must recover.
 */
final class ShardSimulation {
  private static final int MAX_RECOVERY_STEPS = 30_000;
  private static final List<String> NODE_NAMES = List.of("a", "b", "c");

  /** Breaks one assumption of the rules, which the simulation must then detect. */
  enum Defect {
    NONE,
    TWO_STORAGE_FAULTS,
    RUN_ID_REUSED,
    ACKNOWLEDGES_UNREPLAYED_WAL,
    STREAMS_WITHOUT_SLOT,
    CRASHED_PRIMARY_UNMARKED,
    COPY_ENDS_EARLY,
    COPY_SOURCE_UNCHECKED,
    UPDATE_WITHOUT_COMPARISON,
    RECORD_NOT_REMEMBERED,
    BOOTSTRAP_FORCES_PROMOTION,
    PRIMARY_READS_UNCONFIRMED,
    RESTART_UNCONFIRMED
  }

  private final long seed;
  private final Defect defect;
  private final boolean hasControlFaults;
  private final boolean hasSharedDisks;
  private final List<StoredRecord> oldRecords = new ArrayList<>();
  private final SplittableRandom random;
  private final List<SimulatedNode> nodes =
      List.of(new SimulatedNode("a"), new SimulatedNode("b"), new SimulatedNode("c"));
  private final List<List<Object>> trace = new ArrayList<>();
  private final Map<Integer, Run> writersByTimelineId = new TreeMap<>();
  private ShardState state = ShardState.ABSENT;
  private StoredRecord.Ancestry ancestry = StoredRecord.ABSENT.ancestry();
  private long revision;
  private int counter;
  private int storeStartCount;
  private List<Commit> savedCommits = List.of();
  private SimulatedNode faultyNode;
  private SimulatedNode lostNode;
  private SimulatedNode pausedNode;
  private double timeoutErrorRate;

  ShardSimulation(long seed, Defect defect) {
    this(
        seed,
        defect,
        defect == Defect.RECORD_NOT_REMEMBERED
            || defect == Defect.BOOTSTRAP_FORCES_PROMOTION
            || defect == Defect.RESTART_UNCONFIRMED,
        defect == Defect.RESTART_UNCONFIRMED);
  }

  /**
   * @param hasControlFaults adds rollbacks of etcd, and mistaken force files and bootstraps
   * @param hasSharedDisks whether an old or empty disk also takes back the agent's files and etcd
   */
  ShardSimulation(long seed, Defect defect, boolean hasControlFaults, boolean hasSharedDisks) {
    this.hasSharedDisks = hasSharedDisks;
    this.hasControlFaults = hasControlFaults;
    this.seed = seed;
    this.defect = defect;
    random = new SplittableRandom(seed);
  }

  /** Returns the number of promotions. Throws {@link AssertionError} on a violation. */
  int runScenario() {
    for (SimulatedNode node : nodes) {
      ancestry = new StoredRecord(state, ancestry).applyClaim(node.name, "", 0).ancestry();
    }
    boolean isBootstrap = random.nextBoolean();
    nodes.getFirst().request = isBootstrap ? Request.BOOTSTRAP : Request.NONE;
    for (SimulatedNode node : isBootstrap ? nodes.subList(0, 1) : nodes) {
      node.disk = Disk.NEW;
    }
    recoverShard();
    for (int phase = random.nextInt(1, 30); phase > 0; phase--) {
      runFaultPhase();
      if (hasSharedDisks && drawChance(0.2)) {
        runOldMachineDiskPhase();
      }
    }
    // A machine that is no member may stay away for good.
    SimulatedNode candidate = selectNode();
    if (!hasControlFaults
        && !state.isMember(candidate.name)
        && !state.reports().containsKey(candidate.name)
        && random.nextBoolean()) {
      lostNode = candidate;
      crashNode(candidate);
      candidate.pendingAction = null;
      logEvent("lose", candidate.name);
    }
    recoverShard();
    return state.lastTimelineId() - 1;
  }

  /** Each phase has its own speeds, so that an agent or a server can be paused for all of it. */
  private void runFaultPhase() {
    double faultRate = selectValue(0, 0.002, 0.01, 0.05);
    double writeRate = selectValue(0, 0.03, 0.2);
    timeoutErrorRate = selectValue(0, 0, 0.05, 0.6);
    double[] speeds = new double[6];
    Arrays.setAll(speeds, _ -> selectValue(0, 0.1, 1, 1, 1));
    for (int step = random.nextInt(10, 400); step > 0; step--) {
      int index = random.nextInt(speeds.length);
      SimulatedNode node = nodes.get(index / 2);
      if (drawChance(faultRate)) {
        injectFault(node);
      } else if (drawChance(writeRate)) {
        writeCommit(node);
      } else if (drawChance(speeds[index])) {
        runStep(node, index % 2 == 0);
      }
      checkSafety();
    }
  }

  /**
   * Random faults rarely produce this sequence: one node is paused while the others continue, and
   * then runs with one of them that is back at the start, as is etcd.
   */
  private void runOldMachineDiskPhase() {
    List<SimulatedNode> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    SimulatedNode restored = shuffled.get(1);
    StoredRecord oldRecord = new StoredRecord(state, ancestry);
    Disk oldDisk = restored.createCrashImage();
    Request oldRequest = restored.request;
    AgentFiles oldFiles = new AgentFiles(restored.remembered, restored.recordedStoreStartCount);
    runWithoutNode(shuffled.getFirst());
    if (faultyNode == null || faultyNode == restored) {
      faultyNode = restored;
      crashNode(restored);
      restored.disk = oldDisk;
      restored.request = oldRequest;
      restoreAgentFiles(restored, oldFiles);
      storeRecord(oldRecord);
      storeStartCount++;
      logEvent("restore", restored.name, oldDisk, oldRecord);
      if (random.nextBoolean()) {
        crashNode(shuffled.getLast());
      }
      runWithoutNode(shuffled.getLast());
    }
  }

  private void runWithoutNode(SimulatedNode paused) {
    timeoutErrorRate = 0;
    pausedNode = paused;
    logEvent("pause", paused.name);
    for (int step = random.nextInt(800); step > 0; step--) {
      SimulatedNode node = selectNode();
      if (node != paused && drawChance(0.05)) {
        writeCommit(node);
      } else if (node != paused) {
        runStep(node, random.nextBoolean());
      }
      checkSafety();
    }
    pausedNode = null;
  }

  private static void restoreAgentFiles(SimulatedNode node, AgentFiles files) {
    node.pendingAction = null;
    node.remembered = files.remembered();
    node.recordedStoreStartCount = files.recordedStoreStartCount();
  }

  private void recoverShard() {
    timeoutErrorRate = 0;
    logEvent("recover");
    for (int step = 0; !isRecovered(); step++) {
      if (step == MAX_RECOVERY_STEPS && needsOperator()) {
        return;
      }
      checkCondition(step < MAX_RECOVERY_STEPS, "no recovery");
      SimulatedNode node = selectNode();
      if (node != lostNode) {
        runStep(node, random.nextBoolean());
      }
      checkSafety();
    }
  }

  /** After a lost record, two nodes that are donors or have no data need a forced promotion. */
  private boolean needsOperator() {
    return hasControlFaults
        && state.primary() == null
        && state.reports().values().stream()
                .filter(report -> report.isDonor() || report.lsn() < 0)
                .count()
            >= 2;
  }

  private boolean isRecovered() {
    SimulatedNode primary = findNode(state.primary());
    return primary != null
        && primary.isPromotionComplete
        && !state.isElecting()
        && nodes.stream()
            .filter(node -> node != lostNode)
            .allMatch(
                node ->
                    state.trustsRun(node.run)
                        && node.acceptsClients
                        && node.request == Request.NONE
                        && (node == primary || findSource(node) == primary)
                        && node.listReplayed().equals(primary.disk.wal()));
  }

  private void injectFault(SimulatedNode node) {
    int kind = random.nextInt(hasControlFaults ? 14 : 10);
    logEvent("fault", node.name, kind);
    switch (kind) {
      case 0 -> nodes.forEach(this::crashNode);
      case 1, 2 -> crashNode(node);
      case 3 -> stopServer(node);
      case 4 -> node.stopServer(false);
      case 5 -> {
        node.oldDisks.add(node.createCrashImage());
        node.oldAgentFiles.add(new AgentFiles(node.remembered, node.recordedStoreStartCount));
      }
      case 10, 11 -> rollBackRecord();
      case 12 -> {
        // The request never becomes due, because a promotion at any loss may lose commits.
        // With shared disks, so may the end of a restarted node's wait.
        if (!hasSharedDisks && node.request == Request.NONE) {
          node.request = Request.FORCE_NEW;
        }
      }
      case 13 -> {
        if (faultyNode == null || faultyNode == node) {
          faultyNode = node;
          crashNode(node);
          node.disk = Disk.NEW;
          node.request =
              defect == Defect.BOOTSTRAP_FORCES_PROMOTION ? Request.FORCE_DUE : Request.BOOTSTRAP;
        }
      }
      default -> {
        if (faultyNode == null || faultyNode == node || defect == Defect.TWO_STORAGE_FAULTS) {
          faultyNode = node;
          damageDisk(node);
          logEvent("damage", node.name, node.disk);
        }
      }
    }
  }

  private void rollBackRecord() {
    int count = Math.min(oldRecords.size(), random.nextBoolean() ? 4 : 40);
    StoredRecord old = oldRecords.get(oldRecords.size() - 1 - random.nextInt(count));
    storeRecord(old);
    storeStartCount++;
    logEvent("rollback", old);
  }

  private void storeRecord(StoredRecord record) {
    oldRecords.add(record);
    state = record.state();
    ancestry = record.ancestry();
    revision++;
  }

  private void readRecord(SimulatedNode node) {
    StoredRecord record = new StoredRecord(state, ancestry);
    if (defect != Defect.RECORD_NOT_REMEMBERED && !record.descendsFrom(node.remembered)) {
      record = record.repairRollback(node.hasCaughtUp ? node.name : node.agentId, node.remembered);
      storeRecord(record);
      logEvent("repair", node.name, record);
    }
    node.remembered = record;
    if (!exchangeConfirmations(node, record)) {
      node.readState = state;
      node.readRevision = revision;
    }
  }

  /** Returns whether the node has changed the record. */
  private boolean exchangeConfirmations(SimulatedNode node, StoredRecord record) {
    StoredRecord.Restart restart = record.findRestart(node.name, node.agentId);
    node.hasCaughtUp |=
        defect == Defect.RESTART_UNCONFIRMED
            || node.recordedStoreStartCount == storeStartCount
            || (restart != null && restart.awaitedNodes().isEmpty());
    StoredRecord next = record;
    if (node.hasCaughtUp) {
      node.recordedStoreStartCount = storeStartCount;
    } else {
      next = record.announceRestart(node.name, node.agentId, NODE_NAMES);
    }
    next = next.confirmRestarts(node.request.isForce() ? NODE_NAMES : List.of(node.name));
    if (next.equals(record)) {
      return false;
    }
    storeRecord(next);
    logEvent("confirm", node.name, next.ancestry());
    return true;
  }

  private void damageDisk(SimulatedNode node) {
    boolean wasPrimary = node.isPrimary();
    if (random.nextBoolean()) {
      crashNode(node);
    } else {
      stopServer(node);
    }
    List<Commit> wal = node.disk.wal();
    int kind = random.nextInt(3);
    if (kind == 0 && wal != null && !wal.isEmpty()) {
      int length = Math.max(0, wal.size() - 1 - random.nextInt(random.nextBoolean() ? 2 : 20));
      // The pages of a crashed primary may be ahead of what is left of its WAL.
      boolean isCorrupt = wasPrimary || node.disk.isDonor();
      node.disk =
          node.disk.withWal(wal.subList(0, length)).withMarks(node.disk.isDonor(), isCorrupt);
    } else if (kind == 1 && !node.oldDisks.isEmpty()) {
      node.disk = node.oldDisks.get(random.nextInt(node.oldDisks.size()));
    } else {
      node.disk = Disk.EMPTY;
    }
    if (hasSharedDisks && kind != 0) {
      crashNode(node);
      restoreAgentFiles(node, node.oldAgentFiles.get(random.nextInt(node.oldAgentFiles.size())));
      rollBackRecord();
    }
  }

  private void stopServer(SimulatedNode node) {
    node.stopServer(defect != Defect.CRASHED_PRIMARY_UNMARKED);
  }

  /** An update that the agent has sent may still take effect. */
  private void crashNode(SimulatedNode node) {
    stopServer(node);
    node.isAgentRunning = false;
    if (!(node.pendingAction instanceof Action.Update)) {
      node.pendingAction = null;
    }
  }

  private void writeCommit(SimulatedNode node) {
    if (node.isPromotionComplete) {
      node.appendCommit(new Commit(node.promotedTimelineId, counter++));
      node.replayedLsn++;
      logEvent("write", node.name, node.replayedLsn);
    }
  }

  private void runStep(SimulatedNode node, boolean isAgentStep) {
    if (!isAgentStep) {
      runServerStep(node);
    } else if (!node.isAgentRunning && (node.pendingAction == null || random.nextBoolean())) {
      // A starting agent rewrites the record, which voids its predecessor's update.
      revision++;
      node.isAgentRunning = true;
      node.agentId = node.name + counter++;
      node.hasCaughtUp = false;
      node.readState = null;
      node.pendingAction = null;
    } else if (node.pendingAction != null) {
      executeAction(node, node.pendingAction);
      node.pendingAction = null;
      node.readState = null;
    } else if (node.readState == null) {
      readRecord(node);
    } else {
      node.observedRun = node.run;
      node.pendingAction = FailoverRules.decideAction(node.remembered, observeNode(node));
    }
  }

  private void runServerStep(SimulatedNode node) {
    if (node.copy != null) {
      runCopyStep(node);
    } else if (node.isPrimary()) {
      node.isPromotionComplete = true;
    } else if (node.run != null) {
      SimulatedNode source = findSource(node);
      List<Commit> wal = node.disk.wal();
      if (node.replayedLsn < wal.size() && random.nextBoolean()) {
        node.replayedLsn = random.nextInt(node.replayedLsn, wal.size()) + 1;
      } else if (source != null && isPrefix(wal, source.disk.wal())) {
        int length = random.nextInt(wal.size(), source.disk.wal().size() + 1);
        node.disk = node.disk.withWal(source.disk.wal().subList(0, length));
      }
      if (source != null && source.isPromotionComplete) {
        int lsn = defect == Defect.ACKNOWLEDGES_UNREPLAYED_WAL ? wal.size() : node.replayedLsn;
        saveCommits(source.disk.wal().subList(0, Math.min(lsn, source.replayedLsn)));
      }
      if (node.replayedLsn < node.disk.wal().size() && faultyNode == node && drawChance(0.1)) {
        // Damage to WAL that a running server has not replayed.
        node.disk = node.disk.withWal(node.listReplayed());
      }
    }
  }

  private void runCopyStep(SimulatedNode node) {
    SimulatedNode source = findNode(node.copy.source());
    if (defect == Defect.COPY_SOURCE_UNCHECKED) {
      source = nodes.get(node.copy.source().node().charAt(0) - 'a');
    }
    if (source == null || source.run == null || source == pausedNode) {
      node.stopServer(false);
    } else if (node.copiedDisk == null) {
      int lsn = source.replayedLsn - (source.isPrimary() ? 0 : random.nextInt(2));
      node.copiedDisk = source.disk.withWal(source.disk.wal().subList(0, Math.max(0, lsn)));
    } else {
      if (node.copiedDisk.wal().size() >= node.copy.minLsn() || defect == Defect.COPY_ENDS_EARLY) {
        node.oldDisks.add(node.disk);
        node.disk = node.copiedDisk;
        node.removeBootstrapMark();
        logEvent("install", node.name, node.disk);
      }
      node.stopServer(false);
    }
  }

  private Observation observeNode(SimulatedNode node) {
    SimulatedNode primary = findNode(node.readState.primary());
    PrimaryHealth health =
        primary == null || primary == pausedNode
            ? PrimaryHealth.FAILED
            : primary.isPromotionComplete ? PrimaryHealth.HEALTHY : PrimaryHealth.UNKNOWN;
    if (drawChance(timeoutErrorRate)) {
      health = List.of(PrimaryHealth.values()).get(random.nextInt(PrimaryHealth.values().length));
    }
    return new Observation(
        node.name,
        observeServer(node),
        node.disk.isDonor(),
        drawChance(timeoutErrorRate / 8),
        node.request,
        node.disk.history(),
        health,
        !drawChance(timeoutErrorRate / 4) && node.hasCaughtUp,
        hasControlFaults && random.nextBoolean() ? node.readState.primary() : null,
        hasControlFaults && random.nextBoolean());
  }

  private Observation.Server observeServer(SimulatedNode node) {
    if (node.copy != null) {
      return new Observation.Copying(node.copy.source(), drawChance(timeoutErrorRate));
    }
    if (node.run == null) {
      return node.disk.wal() == null ? new Observation.NoData() : new Observation.Stopped();
    }
    Map<String, Slot> slots = new TreeMap<>();
    node.droppedSlots.removeIf(
        id ->
            node.readState.standbys().values().stream()
                .noneMatch(standby -> standby.run() != null && standby.run().id().equals(id)));
    for (Set<String> ids : List.of(node.droppedSlots, node.slots)) {
      for (String id : ids) {
        SimulatedNode standby =
            nodes.stream()
                .filter(other -> findSource(other) == node && other.run.id().equals(id))
                .findFirst()
                .orElse(null);
        boolean isDown =
            nodes.stream()
                .noneMatch(n -> n != pausedNode && n.run != null && n.run.id().equals(id));
        slots.put(
            id,
            new Slot(
                node.slots.contains(id),
                standby != null && standby.replayedLsn >= node.barrierLsn,
                isDown || drawChance(timeoutErrorRate)));
      }
    }
    if (node.isPrimary()) {
      return new Observation.Primary(
          node.run, node.acceptsClients, slots, node.isPromotionComplete);
    }
    if (node.source != null) {
      return new Observation.Streaming(
          node.run, node.acceptsClients, slots, node.source, node.replayedLsn);
    }
    return node.replayedLsn < node.disk.wal().size()
        ? new Observation.Recovering()
        : new Observation.Fenced(node.run, node.acceptsClients, slots, node.getPosition());
  }

  private void executeAction(SimulatedNode node, Action action) {
    if (action != Command.WAIT) {
      logEvent(node.name, action);
    }
    if (action instanceof Action.Update(ShardState next)) {
      if (node.readRevision == revision || defect == Defect.UPDATE_WITHOUT_COMPARISON) {
        storeRecord(node.remembered.applyUpdate(node.name, next));
        if (node.isAgentRunning) {
          node.remembered = oldRecords.getLast();
        }
        logEvent("updated");
      }
    } else if (action instanceof Action.DiscardForce) {
      node.request = Request.NONE;
    } else if (action == Command.ACCEPT_FORCE) {
      node.request = Request.FORCE_WAITING;
    } else if (action instanceof Action.Copy copy) {
      stopServer(node);
      node.copy = copy;
    } else if (action == Command.START && node.disk.wal() != null) {
      String id = defect == Defect.RUN_ID_REUSED ? node.name : node.name + counter++;
      node.run = new Run(node.name, "", id);
      if (node.request == Request.NONE) {
        node.disk = node.disk.withHistory(node.readState.history());
      }
    } else if (action == Command.STOP) {
      stopServer(node);
    } else if (action == Command.TRUST_PAGES) {
      node.disk = node.disk.withMarks(false, node.disk.isCorrupt());
    } else if (node.run != null && node.run.equals(node.observedRun)) {
      executeOnServer(node, action);
    }
  }

  private void executeOnServer(SimulatedNode node, Action action) {
    switch (action) {
      case Action.Stream(Run source) -> {
        node.source = source;
        node.disk = node.disk.withHistory(node.readState.history());
      }
      case Action.CreateSlot(String id) -> {
        node.slots.add(id);
        node.droppedSlots.remove(id);
        node.barrierLsn = node.replayedLsn;
      }
      case Action.DropSlot(String id) -> {
        node.slots.remove(id);
        node.droppedSlots.add(id);
        node.barrierLsn = node.replayedLsn;
      }
      case Command.FENCE -> node.source = null;
      case Command.PROMOTE -> {
        History.Timeline timeline = node.readState.history().findNewest();
        checkCondition(
            node.isPrimary() || node.disk.wal().size() == timeline.startLsn(), "wrong fork LSN");
        Run writer = writersByTimelineId.computeIfAbsent(timeline.id(), _ -> node.run);
        checkCondition(defect != Defect.NONE || writer.equals(node.run), "timeline id reused");
        node.promotedTimelineId = timeline.id();
        node.disk = node.disk.withHistory(node.readState.history());
        node.removeBootstrapMark();
      }
      case Command.ACCEPT_CLIENTS -> node.acceptsClients = true;
      case Command.REFUSE_CLIENTS -> {
        node.acceptsClients = false;
        node.barrierLsn = node.replayedLsn;
      }
      default -> {}
    }
  }

  private void checkSafety() {
    for (SimulatedNode node : nodes) {
      boolean isTrusted = state.trustsRun(node.run);
      checkCondition(
          !node.disk.isCorrupt() || !(isTrusted || node.acceptsClients), "corrupt pages served");
      if (node.acceptsClients
          && (!node.isPrimary() || defect == Defect.PRIMARY_READS_UNCONFIRMED)) {
        // A builder may publish whatever it reads. A read of the primary waits for a commit.
        saveCommits(node.listReplayed());
      }
      if (isTrusted && faultyNode == node) {
        faultyNode = null;
      }
    }
    SimulatedNode primary = findNode(state.primary());
    checkCondition(
        primary == null || isRolledBack() || isPrefix(savedCommits, primary.disk.wal()),
        "saved commit lost");
  }

  /** An old record can name a former primary, which must then fail to save or serve anything. */
  private boolean isRolledBack() {
    StoredRecord record = new StoredRecord(state, ancestry);
    return hasControlFaults
        && nodes.stream().anyMatch(node -> !record.descendsFrom(node.remembered));
  }

  private void saveCommits(List<Commit> commits) {
    if (commits.size() > savedCommits.size()) {
      checkCondition(isPrefix(savedCommits, commits), "saved commit lost");
      savedCommits = commits;
    } else {
      checkCondition(isPrefix(commits, savedCommits), "saved commit lost");
    }
  }

  /** Returns the node to which {@code node}'s WAL receiver can connect. */
  private SimulatedNode findSource(SimulatedNode node) {
    SimulatedNode source = findNode(node.source);
    return source != null
            && source != pausedNode
            && node != pausedNode
            && (source.slots.contains(node.run.id()) || defect == Defect.STREAMS_WITHOUT_SLOT)
        ? source
        : null;
  }

  private SimulatedNode findNode(Run run) {
    for (SimulatedNode node : nodes) {
      if (run != null && run.equals(node.run)) {
        return node;
      }
    }
    return null;
  }

  private static boolean isPrefix(List<Commit> prefix, List<Commit> wal) {
    // A commit's number is unique, and so identifies the WAL before it.
    return prefix.isEmpty()
        || (prefix.size() <= wal.size() && wal.get(prefix.size() - 1).equals(prefix.getLast()));
  }

  private SimulatedNode selectNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private double selectValue(double... values) {
    return values[random.nextInt(values.length)];
  }

  private boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  private void logEvent(Object... fields) {
    if (trace.size() < 20_000) {
      trace.add(List.of(fields));
    }
  }

  private void checkCondition(boolean condition, String violation) {
    if (!condition) {
      StringBuilder message = new StringBuilder(violation + " with seed=" + seed);
      trace
          .subList(Math.max(0, trace.size() - 60), trace.size())
          .forEach(event -> message.append('\n').append(event));
      throw new AssertionError(message.append("\nstate=").append(state));
    }
  }
}

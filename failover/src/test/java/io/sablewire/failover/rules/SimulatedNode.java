package io.sablewire.failover.rules;

import io.sablewire.failover.rules.History.Position;
import io.sablewire.failover.rules.Observation.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The disk, the PostgreSQL run and the agent of one node. An LSN is a count of commits. */
final class SimulatedNode {
  record Commit(int timelineId, int number) {}

  /** A data directory. {@code wal} is null if it is unusable. */
  record Disk(List<Commit> wal, boolean isDonor, boolean isCorrupt, History history) {
    static final Disk EMPTY = new Disk(null, false, false, History.INITIAL);
    static final Disk NEW = EMPTY.withWal(List.of());

    Disk withWal(List<Commit> nextWal) {
      return new Disk(List.copyOf(nextWal), isDonor, isCorrupt, history);
    }

    Disk withMarks(boolean isNextDonor, boolean isNextCorrupt) {
      return new Disk(wal, isNextDonor, isNextCorrupt, history);
    }

    Disk withHistory(History next) {
      return new Disk(wal, isDonor, isCorrupt, next);
    }
  }

  /** The agent's files. */
  record AgentFiles(StoredRecord remembered, int recordedStoreStartCount) {}

  final String name;
  final List<AgentFiles> oldAgentFiles =
      new ArrayList<>(List.of(new AgentFiles(StoredRecord.ABSENT, -1)));
  final List<Disk> oldDisks = new ArrayList<>();
  final Set<String> slots = new TreeSet<>();
  final Set<String> droppedSlots = new TreeSet<>();
  Disk disk = Disk.EMPTY;
  Request request = Request.NONE;
  StoredRecord remembered = StoredRecord.ABSENT;

  // The run, if any.
  Run run;
  Run source;
  int replayedLsn;
  int barrierLsn;
  boolean acceptsClients;
  int promotedTimelineId;
  boolean isPromotionComplete;

  // The copy, if any.
  Action.Copy copy;
  Disk copiedDisk;

  // The agent, which reads, decides and acts in three steps.
  boolean isAgentRunning = true;
  String agentId;
  boolean hasCaughtUp;

  /** The number of etcd's restarts when the agent last recorded it, or -1. */
  int recordedStoreStartCount = -1;

  ShardState readState;
  long readRevision;
  Action pendingAction;
  Run observedRun;

  SimulatedNode(String name) {
    this.name = name;
    agentId = name + "-first";
  }

  void removeBootstrapMark() {
    request = request == Request.BOOTSTRAP ? Request.NONE : request;
  }

  boolean isPrimary() {
    return run != null && promotedTimelineId != 0;
  }

  List<Commit> listReplayed() {
    return disk.wal().subList(0, replayedLsn);
  }

  Position getPosition() {
    return new Position(
        replayedLsn == 0 ? 1 : disk.wal().get(replayedLsn - 1).timelineId(), replayedLsn);
  }

  void appendCommit(Commit commit) {
    List<Commit> wal = new ArrayList<>(disk.wal());
    wal.add(commit);
    disk = disk.withWal(wal);
  }

  /** Returns what a crash would leave. */
  Disk createCrashImage() {
    return isPrimary() ? disk.withMarks(true, disk.isCorrupt()) : disk;
  }

  void stopServer(boolean isCrash) {
    disk = isCrash ? createCrashImage() : disk;
    run = null;
    source = null;
    copy = null;
    copiedDisk = null;
    replayedLsn = 0;
    promotedTimelineId = 0;
    isPromotionComplete = false;
    acceptsClients = false;
    slots.clear();
    droppedSlots.clear();
  }
}

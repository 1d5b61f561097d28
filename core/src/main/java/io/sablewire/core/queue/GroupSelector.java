package io.sablewire.core.queue;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides when the next group of builds starts, and from which lanes. Not thread-safe.
 *
 * <p>A group costs as much as dozens of its domains, on the builder, the database, the log and
 * every edge node. Targeted groups therefore keep a minimum interval, which grows with their size.
 * Work that arrives at an idle queue starts at once, and so does a transaction that its writer has
 * already spaced from the previous one. See journal/builder-throughput.md.
 */
public final class GroupSelector {
  /** Each further multiple of this many domains adds the base interval once. */
  private static final int DOMAINS_PER_INTERVAL = 16;

  private static final int MAX_INTERVAL_FACTOR = 8;

  /** More ready settings than this get their own groups, so that they do not slow the edits. */
  private static final int MAX_SETTINGS_BESIDE_EDITS = 64;

  /** A group with this many quiet domains leaves its busy ones to another worker. */
  private static final int MIN_STANDBY_GROUP_DOMAINS = 48;

  private static final int MAX_GROUPS_BEFORE_BACKLOG = 3;

  private final WorkQueue queue;
  private final long baseIntervalNanos;
  private final LongSupplier nanoClock;
  private long nextStartNanos;
  private long nextCreationNanos;
  private int groupsSinceBacklog;
  private boolean isSettingsTurn;
  private boolean wasLastGroupCreations;
  // Started, and waiting for a worker.
  private List<BuildTask> busyTasks = List.of();

  /**
   * The builds of one snapshot.
   *
   * @param suitsStandby whether the load is high, and a standby is likely to hold each domain at
   *     the version of its last event
   */
  public record Group(List<BuildTask> tasks, boolean suitsStandby) {}

  public GroupSelector(WorkQueue queue, Duration baseInterval, LongSupplier nanoClock) {
    this.queue = queue;
    this.baseIntervalNanos = baseInterval.toNanos();
    this.nanoClock = nanoClock;
    nextStartNanos = nanoClock.getAsLong();
    nextCreationNanos = nextStartNanos;
  }

  /**
   * Returns the time until {@link #startGroup} may return tasks without new work, or {@link
   * Long#MAX_VALUE}.
   */
  public long computeDelayNanos(boolean isBulk) {
    if (!isBulk && (!busyTasks.isEmpty() || hasBacklog())) {
      return 0;
    }
    if (isBulk) {
      return queue.isReady(Lane.BULK) ? 0 : queue.computeRetryDelayNanos();
    }
    long delayNanos =
        hasTargetedWork()
            ? Math.max(0, nextStartNanos - nanoClock.getAsLong())
            : queue.computeRetryDelayNanos();
    return queue.isReady(Lane.CREATIONS)
        ? Math.min(delayNanos, Math.max(0, nextCreationNanos - nanoClock.getAsLong()))
        : delayNanos;
  }

  /** Makes the next targeted group due now. */
  public void endInterval() {
    nextStartNanos = nanoClock.getAsLong();
  }

  /** Starts a group from the bulk lane or from the others. It is empty if none is due. */
  public Group startGroup(boolean isBulk) {
    if (isBulk) {
      return new Group(queue.startBuilds(Lane.BULK), false);
    }
    if (!busyTasks.isEmpty()) {
      Group group = new Group(busyTasks, false);
      busyTasks = List.of();
      return group;
    }
    // Creation groups that outlast their interval would otherwise occupy every worker.
    long nowNanos = nanoClock.getAsLong();
    boolean isTargetedTurn =
        wasLastGroupCreations
            && (hasBacklog() || (hasTargetedWork() && nowNanos - nextStartNanos >= 0));
    if (!isTargetedTurn && queue.isReady(Lane.CREATIONS) && nowNanos - nextCreationNanos >= 0) {
      wasLastGroupCreations = true;
      nextCreationNanos = nowNanos + MAX_INTERVAL_FACTOR * baseIntervalNanos;
      return new Group(queue.startBuilds(Lane.CREATIONS), false);
    }
    List<BuildTask> tasks = startTargetedOrBacklogBuilds();
    List<BuildTask> quietTasks = tasks.stream().filter(BuildTask::isQuiet).toList();
    if (quietTasks.size() < MIN_STANDBY_GROUP_DOMAINS) {
      return new Group(tasks, false);
    }
    // A busy domain changes again before it is read, which costs its group a second round trip.
    busyTasks = tasks.stream().filter(task -> !task.isQuiet()).toList();
    return new Group(quietTasks, true);
  }

  /** The backlog gets the workers that new work leaves idle, and at least every fourth group. */
  private List<BuildTask> startTargetedOrBacklogBuilds() {
    boolean hasBacklog = hasBacklog();
    List<BuildTask> tasks =
        hasBacklog && groupsSinceBacklog >= MAX_GROUPS_BEFORE_BACKLOG
            ? List.of()
            : startTargetedBuilds();
    if (!tasks.isEmpty()) {
      groupsSinceBacklog = hasBacklog ? groupsSinceBacklog + 1 : 0;
      return tasks;
    }
    groupsSinceBacklog = 0;
    wasLastGroupCreations &= !hasBacklog;
    return queue.startBuilds(Lane.BACKLOG);
  }

  /** The check of the other lanes moves their old work to the backlog. */
  private boolean hasBacklog() {
    boolean _ = queue.isReady(Lane.EDITS);
    boolean _ = queue.isReady(Lane.SETTINGS);
    return queue.isReady(Lane.BACKLOG);
  }

  private List<BuildTask> startTargetedBuilds() {
    long nowNanos = nanoClock.getAsLong();
    if (!hasTargetedWork() || nowNanos - nextStartNanos < 0) {
      return List.of();
    }
    wasLastGroupCreations = false;
    List<BuildTask> tasks;
    if (queue.countReadyDomains(Lane.SETTINGS) <= MAX_SETTINGS_BESIDE_EDITS) {
      tasks = queue.startBuilds(Lane.SETTINGS, Lane.EDITS);
    } else {
      isSettingsTurn = !isSettingsTurn || !queue.isReady(Lane.EDITS);
      tasks = queue.startBuilds(isSettingsTurn ? Lane.SETTINGS : Lane.EDITS);
    }
    double factor = Math.min(MAX_INTERVAL_FACTOR, 1 + (double) tasks.size() / DOMAINS_PER_INTERVAL);
    nextStartNanos = hasTargetedWork() ? nowNanos : nowNanos + (long) (factor * baseIntervalNanos);
    return tasks;
  }

  private boolean hasTargetedWork() {
    return queue.isReady(Lane.EDITS) || queue.isReady(Lane.SETTINGS);
  }
}

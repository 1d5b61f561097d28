package io.sablewire.failover.rules;

import io.sablewire.failover.rules.History.Position;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an agent knows about its own node. Whatever derives from a timeout affects only liveness:
 * {@code primaryHealth}, {@code isStuck}, {@code isStalled} and {@code isSilent}.
 *
 * @param isDonor whether the data is that of a crashed primary, whose pages may be ahead of its WAL
 * @param isStuck whether the server fails to start, or to replay what its source has
 * @param localHistory the newest history in the data directory
 * @param failedCopySource the source of the last copy, if that failed
 * @param isCutOffFromClients whether all API nodes, or all builders, have lost this node
 * @param isStoreReachable false if etcd did not answer, so that an update may still take effect
 */
public record Observation(
    String node,
    Server server,
    boolean isDonor,
    boolean isStuck,
    Request request,
    History localHistory,
    PrimaryHealth primaryHealth,
    boolean isStoreReachable,
    @Nullable Run failedCopySource,
    boolean isCutOffFromClients) {

  /** Returns this observation as that of a node without data. */
  Observation withoutData() {
    return server instanceof Copying
        ? this
        : new Observation(
            node,
            new NoData(),
            false,
            false,
            request,
            localHistory,
            primaryHealth,
            isStoreReachable,
            failedCopySource,
            isCutOffFromClients);
  }

  /** An operator's request to promote this node without an election. */
  public enum Request {
    NONE,
    /** The data is a new, empty database, which counts only if no other node has any. */
    BOOTSTRAP,
    /** The force file exists, and the other nodes have not been asked yet. */
    FORCE_NEW,
    /** The other nodes have time to cancel the election or to report. */
    FORCE_WAITING,
    FORCE_DUE;

    public boolean isForce() {
      return this != NONE && this != BOOTSTRAP;
    }
  }

  /** The state of the node's PostgreSQL. */
  public sealed interface Server {}

  /** The data directory is empty, or PostgreSQL has proved that it cannot become consistent. */
  public record NoData() implements Server {}

  public record Stopped() implements Server {}

  /** The server is starting, or is replaying the rest of its WAL without a source. */
  public record Recovering() implements Server {}

  /** The server is stopped while {@code source} is copied into a second directory. */
  public record Copying(Run source, boolean isStalled) implements Server {}

  /** A server that answers queries. */
  public sealed interface Running extends Server {
    Run run();

    /** Whether the server admits connections to the application's database. */
    boolean acceptsClients();

    /** The replication slots, by the id of the run that may use each. */
    Map<String, Slot> slots();
  }

  public record Streaming(
      Run run, boolean acceptsClients, Map<String, Slot> slots, Run source, long replayedLsn)
      implements Running {}

  /** A standby that has no source, and has replayed all WAL that it can. */
  public record Fenced(Run run, boolean acceptsClients, Map<String, Slot> slots, Position position)
      implements Running {}

  /** A server whose promotion has been requested. */
  public record Primary(
      Run run, boolean acceptsClients, Map<String, Slot> slots, boolean isPromotionComplete)
      implements Running {}

  /**
   * A replication slot of this run.
   *
   * @param exists false for a slot that was dropped, until its run has left the record
   * @param isCaughtUp whether its standby has replayed all WAL from before the last change of any
   *     slot or of {@code acceptsClients}
   */
  public record Slot(boolean exists, boolean isCaughtUp, boolean isSilent) {}

  /** The result of probing the run that the record names as the primary. */
  public enum PrimaryHealth {
    HEALTHY,
    /**
     * It answers, but its disk is slow or full while this node's is not, or its clients are cut off
     * from it.
     */
    DEGRADED,
    UNKNOWN,
    FAILED
  }
}

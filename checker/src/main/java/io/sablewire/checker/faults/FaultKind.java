package io.sablewire.checker.faults;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The faults that the checker injects on one machine, and the roles that each applies to. */
public enum FaultKind {
  KILL("api", "builder", "edge", "log", "database", "coordinator"),
  PAUSE("api", "builder", "edge", "log", "database", "coordinator"),
  EMPTY_DISK("edge", "log", "database", "coordinator"),
  OLD_DISK("edge", "log", "database", "coordinator"),
  KILL_ROLE("api", "builder", "edge", "log", "database", "coordinator"),
  ROLLING_RESTART("api", "builder", "edge", "log", "database"),
  /** No packet reaches or leaves the node. This and the next three need a test network. */
  BLACKHOLE("api", "builder", "edge", "log", "database", "coordinator"),
  /** The node is cut off from all other nodes, but not from the clients. */
  PARTITION("api", "builder", "edge", "log", "database", "coordinator"),
  ONE_WAY_PARTITION("api", "builder", "edge", "log", "database", "coordinator"),
  /** The node is cut off from one or all of the nodes of one role. */
  PARTIAL_PARTITION("api", "builder", "edge", "log", "database", "coordinator"),
  /**
   * These four hit every node in the site of a database node. The first two need a test network.
   */
  SITE_PARTITION("database"),
  SITE_ONE_WAY_PARTITION("database"),
  SITE_KILL("database"),
  SITE_PAUSE("database"),
  LAGGING_STANDBY("database"),
  /** A paused primary resumes after it was replaced, while the other two nodes are down. */
  STALE_PRIMARY("database"),
  /** Moves a range of partitions to another shard, and may kill the command that does it. */
  PARTITION_MOVE("database"),
  /** Deletes the log that the role consumes while it is not consuming. */
  RETENTION("builder", "edge"),
  UNREADABLE_EVENT("builder"),
  FAILING_BUILD("builder"),
  /** These three first make a relay lag. */
  RELAY_KILL("edge"),
  RELAY_OLD_DISK("edge"),
  RELAY_PARENT_LOSS("edge"),
  /** Kills every node but the relays, and restarts those meanwhile, one with an old disk. */
  ORIGIN_LOSS("edge"),
  /** This and the following kinds wait for an {@link ImportStep}. Their edge node is a root. */
  IMPORT_KILL("api", "builder", "edge", "database"),
  IMPORT_PAUSE("api", "builder", "edge", "database"),
  IMPORT_RELAY_KILL("edge"),
  IMPORT_RELAY_PAUSE("edge"),
  IMPORT_CANCEL("api"),
  /** Deletes the image files of any one running edge node. */
  IMAGE_DELETION("edge"),
  /** Restarts one or all edge nodes without their image files. */
  IMAGE_LOSS("edge"),
  /**
   * One edge node cannot store images, so it lacks one at the switch; or none can, so the job
   * waits.
   */
  IMAGE_BLOCK("edge");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<String> roles;

  FaultKind(String... roles) {
    this.roles = List.of(roles);
  }

  /** Returns whether the fault can be injected where this process runs. */
  public boolean isAvailable() {
    return System.getenv("SABLEWIRE_TEST_NETWORK") != null
        || !EnumSet.range(BLACKHOLE, SITE_ONE_WAY_PARTITION).contains(this);
  }

  /** Returns the steps that the fault is aimed at; none if it is injected at any time. */
  Set<ImportStep> listImportSteps() {
    if (this == IMAGE_BLOCK) {
      return EnumSet.of(ImportStep.LOAD, ImportStep.COMPILE);
    } else if (this == IMAGE_DELETION || this == IMAGE_LOSS) {
      return EnumSet.range(ImportStep.DISTRIBUTION, ImportStep.SWITCH);
    }
    return compareTo(IMPORT_KILL) >= 0 ? EnumSet.allOf(ImportStep.class) : Set.of();
  }

  boolean needsSites() {
    return EnumSet.range(SITE_PARTITION, SITE_PAUSE).contains(this);
  }

  boolean needsRelay() {
    return name().contains("RELAY") || this == ORIGIN_LOSS;
  }
}

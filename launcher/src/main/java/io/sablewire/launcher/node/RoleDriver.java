package io.sablewire.launcher.node;

import java.util.List;

/** Configures and probes one node, in the way that its role requires. */
interface RoleDriver {
  /**
   * Writes the configuration, initializes storage, and returns the command that runs the node.
   *
   * @param isBootstrap whether the whole cluster is new. Otherwise a node without data must copy it
   *     from its peers before it votes or leads.
   */
  List<String> prepareCommand(boolean isBootstrap) throws Exception;

  boolean isReady() throws InterruptedException;

  /** Returns the name of the signal that shuts the node down cleanly. */
  default String getStopSignal() {
    return "TERM";
  }

  /** Kills the processes that outlived the node's main process, if the role can leave any. */
  default void killOrphans() {}

  static RoleDriver create(NodeContext context) {
    return switch (context.node().role()) {
      case API, BUILDER, EDGE -> new ApplicationDriver(context);
      case LOG -> new KafkaDriver(context);
      case DATABASE -> new DatabaseDriver(context);
      case COORDINATOR -> new EtcdDriver(context);
    };
  }
}

package io.sablewire.launcher.node;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that override the generated configuration of nodes. */
public final class OverrideOptions {
  @Option(
      names = "--set",
      paramLabel = "ROLE:KEY=VALUE",
      description = "A node flag, Kafka property or PostgreSQL parameter, for a role or one node.")
  List<String> settings = new ArrayList<>();

  @Option(
      names = "--java-option",
      paramLabel = "ROLE:OPTION",
      description = "A JVM option for a role or one node, such as builder:-Xmx2g.")
  List<String> javaOptions = new ArrayList<>();

  public NodeSettings toSettings() {
    return new NodeSettings(settings, javaOptions);
  }
}

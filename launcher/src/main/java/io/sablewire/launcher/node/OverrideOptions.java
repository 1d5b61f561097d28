package io.sablewire.launcher.node;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.sablewire.runtime.AddressConverter;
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

  @Option(
      names = "--alias-resolver",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Edge nodes' resolvers for ALIAS targets that are not hosted. Default: none.")
  List<HostAndPort> aliasResolvers = new ArrayList<>();

  public NodeSettings toSettings() {
    List<String> allSettings = new ArrayList<>(settings);
    if (!aliasResolvers.isEmpty()) {
      allSettings.addFirst("edge:alias-resolver=" + Joiner.on(',').join(aliasResolvers));
    }
    return new NodeSettings(allSettings, javaOptions);
  }
}

package io.sablewire.launcher.node;

import static java.util.Comparator.comparing;

import com.google.common.collect.Maps;
import io.sablewire.failover.agent.AgentConfig;
import io.sablewire.failover.agent.FailoverAgent;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;

/** The process of a database node that has standbys: the failover agent, which runs PostgreSQL. */
public final class AgentProgram {
  public static final String CONFIG_FILE = "agent.json";

  /** The agent is nearly idle, so only its size and its time to start matter. */
  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-Xms8m",
          "-Xmx64m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1",
          "-XX:-UsePerfData");

  private AgentProgram() {}

  public static void main(String[] arguments) throws Exception {
    // The server ends with this process.
    Thread.setDefaultUncaughtExceptionHandler(Node::haltAfterUncaught);
    AgentConfig config = JsonFiles.read(Path.of(arguments[0]), AgentConfig.class);
    new FailoverAgent(config, createStoreClient(config)).runAgent();
  }

  /** Returns a client for the etcd members of {@code config}. */
  public static HttpClient createStoreClient(AgentConfig config) {
    Path directory = config.directory();
    return TlsClients.createHttpClientBuilder(
            config.authorityFile() == null
                ? null
                : directory.resolve(NodeContext.COORDINATOR_PREFIX + NodeContext.AUTHORITY_FILE),
            directory.resolve(NodeContext.COORDINATOR_PREFIX + NodeContext.IDENTITY_FILE))
        // The callbacks are short, and a pool would add thread switches to every request.
        .executor(Runnable::run)
        .build();
  }

  static List<String> prepareCommand(NodeContext context) throws IOException {
    Path configFile = context.resolveFile(CONFIG_FILE);
    JsonFiles.write(configFile, createConfig(context));
    return Commands.concatenate(
        Installation.createJavaCommand(
            Commands.concatenate(
                JAVA_OPTIONS,
                List.of("-D" + Timeouts.FACTOR_PROPERTY + "=" + context.computeTimeoutFactor()),
                context.layout().overrides().findJavaOptions(context.node())),
            AgentProgram.class.getName()),
        List.of(configFile.toString()));
  }

  private static AgentConfig createConfig(NodeContext context) throws IOException {
    ClusterLayout layout = context.layout();
    NodeSpec node = context.node();
    return new AgentConfig(
        node.name(),
        node.formatAddress("client"),
        FormerHosts.readForNode(context).hosts(),
        layout.findShardNodes(node.shard()).stream().map(NodeSpec::name).toList(),
        context.getDirectory(),
        Path.of(Installation.findPostgresProgram("")),
        DatabaseDriver.USER,
        context.readSecret(Secret.DATABASE_PASSWORD),
        layout.tls() ? context.resolveFile(NodeContext.AUTHORITY_FILE) : null,
        layout.findNodes(Role.COORDINATOR).stream()
            .sorted(comparing(member -> !member.host().equals(node.host())))
            .map(member -> layout.formatUrl(member, "client"))
            .toList(),
        "sablewire/shard-" + node.shard(),
        "sablewire",
        Maps.transformValues(PostgresParameters.createParameters(context), String::valueOf),
        PostgresParameters.createAuthenticationRules(context));
  }
}

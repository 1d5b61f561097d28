package io.sablewire.edge.alias;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.UsageException;
import io.sablewire.runtime.dns.AddressPolicy;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags of an edge node that concern ALIAS targets which are not hosted. */
public final class AliasOptions {
  private static final long MAX_CACHE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  // Lets an ALIAS follow a name that another provider hosts. Off by default, because edge nodes
  // serve and sign its answers: set it to resolvers that you trust (journal/alias.md).
  @Option(
      names = "--alias-resolver",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Recursive resolvers, tried in order, for ALIAS targets that are not hosted. Default: none, and such targets get SERVFAIL.")
  List<HostAndPort> resolverAddresses = new ArrayList<>();

  @Option(
      names = "--alias-allowed-networks",
      split = ",",
      paramLabel = "CIDR",
      description =
          "Networks that are not public, but whose addresses an ALIAS may take from the resolver. Default: none.")
  List<String> allowedNetworks = new ArrayList<>();

  /** Starts the cache, with the answers that were saved in {@code dataDirectory}. */
  public TargetSource startTargetSource(Node node, Path dataDirectory) {
    AddressPolicy policy;
    try {
      policy = new AddressPolicy(allowedNetworks);
    } catch (IllegalArgumentException e) {
      throw new UsageException(
          "Invalid --alias-allowed-networks: %s", String.valueOf(e.getMessage()));
    }
    TargetTable table = new TargetTable(MAX_CACHE_BYTES);
    new FailingTargets(table).registerViews(node);
    TargetCache cache =
        new TargetCache(
            new ResolverClient(resolverAddresses),
            policy,
            table,
            InstantSource.system(),
            node.getMetrics());
    TargetFile file = new TargetFile(dataDirectory.resolve("alias-targets"), table, cache);
    file.loadAnswers();
    node.<AutoCloseable>closeOnShutdown(file::saveAnswers);
    node.startThread("alias-saver", file::runSaves);
    return cache;
  }
}

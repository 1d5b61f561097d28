package io.sablewire.edge;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.sablewire.edge.dns.ResponseRateLimiter;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.IpNetwork;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.runtime.dns.DnsServerLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of an edge node. */
final class EdgeOptions {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Where the edge log is stored. */
  enum EdgeLog {
    KAFKA,
    ROOTS
  }

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Directory of the replica.")
  Path dataDirectory;

  @Option(
      names = "--dns-listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address of DNS over UDP and TCP.")
  HostAndPort dnsAddress;

  @Option(
      names = "--store-listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address of store RPC and replication.")
  HostAndPort storeAddress;

  @Option(
      names = "--store-advertise",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Store address that other nodes use. Default: --store-listen.")
  @Nullable HostAndPort advertisedAddress;

  @Option(
      names = "--parents",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Store addresses of roots or relays. Through them the node finds its parent.")
  List<HostAndPort> parents = new ArrayList<>();

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "On a root: store addresses of all roots, for checkpoints, digests and lag.")
  List<HostAndPort> peers = new ArrayList<>();

  @Option(
      names = "--max-children",
      paramLabel = "COUNT",
      description = "Nodes that may stream from this one. Default: ${DEFAULT-VALUE}.")
  int maxChildCount = Math.min(16, 8 * CORE_COUNT);

  @Option(
      names = "--cache-megabytes",
      paramLabel = "MIB",
      description =
          "Memory of RocksDB's block cache and write buffers; the query cache takes up to three sixteenths more. Default: ${DEFAULT-VALUE}.")
  long cacheMegabytes = 512;

  @Option(
      names = "--frame-retention-megabytes",
      paramLabel = "MIB",
      description = "Disk space for frames that children have missed. Default: ${DEFAULT-VALUE}.")
  long frameRetentionMegabytes = 2048;

  @Option(
      names = "--transfer-megabytes-per-second",
      paramLabel = "MIB",
      description =
          "Total rate at which images and checkpoints are sent to peers. Default: ${DEFAULT-VALUE}.")
  long transferMegabytesPerSecond = Math.min(1000, 32 * CORE_COUNT);

  @Option(
      names = "--digest-interval-seconds",
      paramLabel = "SECONDS",
      description = "On a root: time between digest rounds of 16 MiB. Default: ${DEFAULT-VALUE}.")
  long digestIntervalSeconds = 10;

  // With roots, a batch reaches every root in one round trip instead of four, and Kafka's brokers
  // have half their work. It is off because changes then need a majority of the roots, where today
  // any one suffices, and because all roots must stop to switch or to change --peers. Turn it on
  // for three roots, above all in different sites (journal/root-log.md).
  @Option(
      names = "--edge-log",
      paramLabel = "kafka|roots",
      description = "On a root: where the edge log is stored, the same on all. Default: kafka.")
  EdgeLog edgeLog = EdgeLog.KAFKA;

  @Option(
      names = "--dns-threads",
      paramLabel = "COUNT",
      description = "Threads that answer DNS queries. Default: ${DEFAULT-VALUE}.")
  int dnsThreadCount = DnsServerLimits.createDefault().threadCount();

  @Option(
      names = "--rate-limit-kilobytes-per-second",
      paramLabel = "KIB",
      description =
          "UDP response bytes, beyond three times each query's size, that one /24 or /56 gets without cookies. Default: ${DEFAULT-VALUE}.")
  int rateLimitKilobytesPerSecond = 128;

  @Option(
      names = "--rate-limit-exempt",
      split = ",",
      paramLabel = "CIDR",
      description =
          "Networks without a response rate limit, or 'none'. Default: 127.0.0.0/8,::1/128.")
  List<String> rateLimitExemptNetworks = List.of("127.0.0.0/8", "::1/128");

  @Option(
      names = "--drain-token-file",
      paramLabel = "FILE",
      description = "File of this node's own token, without which it refuses 'sites drain'.")
  @Nullable Path drainTokenFile;

  // With the 10 s of the shutdown, the default fits the launcher's 30 s and the units' 40 s.
  @Option(
      names = "--stop-delay-seconds",
      paramLabel = "SECONDS",
      description =
          "Time from failing /ready to stopping, if a health check polls it. Default: ${DEFAULT-VALUE}.")
  int stopDelaySeconds = 15;

  /** Throws a {@link UsageException} for flags that are inconsistent or out of range. */
  void validate(boolean isRoot) {
    if (isRoot != parents.isEmpty()) {
      throw new UsageException(
          "Set either --kafka-bootstrap (a root) or --parents (any other node)");
    }
    if (!isRoot && !peers.isEmpty()) {
      throw new UsageException("--peers applies only to a root");
    }
    String host = getAdvertisedAddress().getHost();
    if (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isAnyLocalAddress()) {
      throw new UsageException(
          "Other nodes cannot connect to %s: set --store-advertise", getAdvertisedAddress());
    }
    checkMinimum("--max-children", maxChildCount, 1);
    checkMinimum("--cache-megabytes", cacheMegabytes, 8);
    checkMinimum("--frame-retention-megabytes", frameRetentionMegabytes, 1);
    checkMinimum("--transfer-megabytes-per-second", transferMegabytesPerSecond, 1);
    checkMinimum("--digest-interval-seconds", digestIntervalSeconds, 1);
    checkMinimum("--stop-delay-seconds", stopDelaySeconds, 0);
    checkMinimum("--dns-threads", dnsThreadCount, 1);
    checkMinimum("--rate-limit-kilobytes-per-second", rateLimitKilobytesPerSecond, 1);
  }

  private static void checkMinimum(String flag, long value, long minimum) {
    if (value < minimum) {
      throw new UsageException("%s=%d must be at least %d", flag, value, minimum);
    }
  }

  @Nullable Token readDrainToken() {
    return drainTokenFile == null ? null : Token.read("--drain-token-file", drainTokenFile);
  }

  ResponseRateLimiter createRateLimiter() {
    try {
      return new ResponseRateLimiter(
          (long) rateLimitKilobytesPerSecond << 10,
          rateLimitExemptNetworks.stream()
              .filter(network -> !network.strip().equalsIgnoreCase("none"))
              .map(IpNetwork::parse)
              .toList(),
          Ticker.systemTicker());
    } catch (IllegalArgumentException e) {
      throw new UsageException("Invalid --rate-limit-exempt: %s", String.valueOf(e.getMessage()));
    }
  }

  HostAndPort getAdvertisedAddress() {
    return advertisedAddress == null ? storeAddress : advertisedAddress;
  }
}

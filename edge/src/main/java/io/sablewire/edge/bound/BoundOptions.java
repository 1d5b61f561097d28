package io.sablewire.edge.bound;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The flags that say where a node keeps its {@link ServedBound}. */
public final class BoundOptions {
  private static final Logger LOG = LoggerFactory.getLogger(BoundOptions.class);

  @Option(
      names = "--witnesses",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "On a relay: store addresses of other relays, which let it start after a reboot while the"
              + " origin is away.")
  List<HostAndPort> witnesses = new ArrayList<>();

  @Option(
      names = "--memory-directory",
      paramLabel = "DIRECTORY",
      description =
          "A tmpfs in which the node records the position that it has served, to restart while the"
              + " origin is away. Default: ${DEFAULT-VALUE}.")
  Path memoryDirectory = Path.of("/dev/shm");

  /** Throws a {@link UsageException} for flags that are inconsistent. */
  public void validate(boolean isRoot) {
    if (isRoot && !witnesses.isEmpty()) {
      throw new UsageException("--witnesses applies only to a relay");
    }
  }

  /** Returns the distinct witnesses other than the node at {@code address}, in a fixed order. */
  public List<HostAndPort> listWitnesses(HostAndPort address) {
    return witnesses.stream()
        .filter(witness -> !witness.equals(address))
        .distinct()
        .sorted(Comparator.comparing(HostAndPort::toString))
        .toList();
  }

  /**
   * Loads the bound of the node at {@code address}, and starts the calls to its witnesses. {@code
   * ownedFile} is any file that the node's user has created.
   */
  public ServedBound startBound(
      Node node,
      NodeOptions nodeOptions,
      HostAndPort address,
      Path ownedFile,
      Supplier<Duration> dataAge)
      throws IOException {
    String name = nodeOptions.getName();
    Path path =
        memoryDirectory.resolve(
            formatFileName(name, address, nodeOptions.readClusterToken().value()));
    ServedBound.State stored = null;
    Consumer<ServedBound.State> storage = _ -> {};
    try {
      BoundFile file = BoundFile.open(path, ownedFile);
      stored = file.getState();
      storage = file::writeState;
      node.startThread("bound-file", file::runRenewals);
      LOG.info("Recording the served position in file={}", path);
    } catch (IOException e) {
      LOG.warn(
          "Cannot create file={}, so each restart counts as a reboot. Set --memory-directory: {}",
          path,
          e.toString());
    }
    List<HostAndPort> others = listWitnesses(address);
    // Quorums of different lists need not intersect, so each list has its own key.
    ServedBound bound =
        new ServedBound(
            computeHash(name, others.toString()),
            ServedBound.Quorums.create(others.size()),
            stored,
            storage,
            Ticker.systemTicker());
    if (!others.isEmpty()) {
      node.startThread(
          "witness-client",
          new WitnessClient(bound, others, StoreTransport.fromOptions(nodeOptions), dataAge)
              ::runCalls);
    }
    return bound;
  }

  /** The address separates nodes that run at once, and the token a cluster from its successor. */
  static String formatFileName(String name, HostAndPort address, String clusterToken) {
    return "sablewire-bound-" + computeHash(name, address + "\0" + clusterToken);
  }

  private static String computeHash(String name, String context) {
    return Hashing.sha256().hashString(name + "\0" + context, UTF_8).toString().substring(0, 32);
  }
}

package io.sablewire.store;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.NodeOptions;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags of a node that reads the edge store. */
public final class StoreOptions {
  @Option(
      names = "--store-addresses",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Store addresses of all root edge nodes.")
  List<HostAndPort> addresses;

  /** Returns a client with the node's cluster token and TLS settings. It connects lazily. */
  public StoreClient createClient(NodeOptions options) {
    return new StoreClient(addresses, StoreTransport.fromOptions(options));
  }
}

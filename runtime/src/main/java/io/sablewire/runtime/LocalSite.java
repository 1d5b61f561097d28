package io.sablewire.runtime;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.Optional;
import java.util.Set;

/**
 * The database nodes, brokers and roots in the site of a process. The launcher lists them if the
 * host list names sites. See journal/sites.md.
 *
 * @param isDeclared false if the process has no site; distances are then measured
 */
public record LocalSite(boolean isDeclared, Set<HostAndPort> servers) {
  /** Holds {@code HOST:PORT,...}, spelled as in the node's flags. */
  public static final String SERVERS_PROPERTY = "sablewire.siteServers";

  public static final LocalSite UNDECLARED = new LocalSite(false, Set.of());
  public static final LocalSite CURRENT =
      Optional.ofNullable(System.getProperty(SERVERS_PROPERTY))
          .map(LocalSite::parseServers)
          .orElse(UNDECLARED);

  static LocalSite parseServers(String list) {
    return new LocalSite(
        true,
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(list)
            .map(HostAndPort::fromString)
            .collect(toImmutableSet()));
  }

  public boolean containsServer(HostAndPort address) {
    return servers.contains(address);
  }
}

package io.sablewire.api.transfer;

import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/** Decides to which addresses a customer may make this node send: public and allowed ones. */
public final class AddressPolicy {
  /** An IPv4 or IPv6 prefix. */
  private record Network(boolean isIpv4, IpSubnetFilterRule rule) {
    static Network parse(String cidr) {
      String[] parts = cidr.strip().split("/", -1);
      if (parts.length != 2) {
        throw new IllegalArgumentException("'%s' is not ADDRESS/LENGTH".formatted(cidr));
      }
      InetAddress address = InetAddresses.forString(parts[0]);
      return new Network(
          address instanceof Inet4Address,
          new IpSubnetFilterRule(address, Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT));
    }

    boolean contains(InetAddress address) {
      return isIpv4 == (address instanceof Inet4Address)
          && rule.matches(new InetSocketAddress(address, 0));
    }
  }

  private static final Network GLOBAL_IPV6 = Network.parse("2000::/3");

  /** The special-purpose blocks (RFC 6890), multicast, and the prefixes that tunnel to IPv4. */
  private static final List<Network> NON_PUBLIC_NETWORKS =
      Stream.of(
              "0.0.0.0/8",
              "10.0.0.0/8",
              "100.64.0.0/10",
              "127.0.0.0/8",
              "169.254.0.0/16",
              "172.16.0.0/12",
              "192.0.0.0/24",
              "192.0.2.0/24",
              "192.88.99.0/24",
              "192.168.0.0/16",
              "198.18.0.0/15",
              "198.51.100.0/24",
              "203.0.113.0/24",
              "224.0.0.0/3",
              "2001::/23",
              "2001:db8::/32",
              "2002::/16",
              "3fff::/20")
          .map(Network::parse)
          .toList();

  private final List<Network> allowedNetworks;

  /**
   * Creates a policy that also allows {@code allowedNetworks}.
   *
   * @throws IllegalArgumentException if one of them is not in CIDR notation
   */
  public AddressPolicy(List<String> allowedNetworks) {
    this.allowedNetworks = allowedNetworks.stream().map(Network::parse).toList();
  }

  public boolean allowsAddress(InetAddress address) {
    boolean isPublic =
        (address instanceof Inet4Address || GLOBAL_IPV6.contains(address))
            && NON_PUBLIC_NETWORKS.stream().noneMatch(network -> network.contains(address));
    return isPublic || allowedNetworks.stream().anyMatch(network -> network.contains(address));
  }

  /** Returns true for a host name, whose addresses must be checked whenever it is resolved. */
  public boolean allowsHost(String host) {
    return !InetAddresses.isInetAddress(host)
        || (!host.contains("%") && allowsAddress(InetAddresses.forString(host)));
  }
}

package io.sablewire.runtime.dns;

import com.google.common.net.InetAddresses;
import io.sablewire.runtime.IpNetwork;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which addresses a customer may make this node contact or serve: public and allowed ones.
 */
public final class AddressPolicy {
  private static final IpNetwork GLOBAL_IPV6 = IpNetwork.parse("2000::/3");

  /** The special-purpose blocks (RFC 6890), multicast, and the prefixes that tunnel to IPv4. */
  private static final List<IpNetwork> NON_PUBLIC_NETWORKS =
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
          .map(IpNetwork::parse)
          .toList();

  private final List<IpNetwork> allowedNetworks;

  /**
   * Creates a policy that also allows {@code allowedNetworks}.
   *
   * @throws IllegalArgumentException if one of them is not in CIDR notation
   */
  public AddressPolicy(List<String> allowedNetworks) {
    this.allowedNetworks = allowedNetworks.stream().map(IpNetwork::parse).toList();
  }

  public boolean allowsAddress(InetAddress address) {
    boolean isPublic =
        (address instanceof Inet4Address || GLOBAL_IPV6.contains(address))
            && NON_PUBLIC_NETWORKS.stream().noneMatch(network -> network.contains(address));
    return isPublic || allowedNetworks.stream().anyMatch(network -> network.contains(address));
  }

  /** Checks the RDATA of an A or AAAA record. An IPv4-mapped address is not public. */
  public boolean allowsRdata(byte[] rdata) {
    try {
      // This overload keeps an IPv4-mapped address as IPv6; a negative scope id means none.
      return allowsAddress(
          rdata.length == 4
              ? InetAddress.getByAddress(rdata)
              : Inet6Address.getByAddress(null, rdata, -1));
    } catch (UnknownHostException e) {
      return false;
    }
  }

  /** Returns true for a host name, whose addresses must be checked whenever it is resolved. */
  public boolean allowsHost(String host) {
    return !InetAddresses.isInetAddress(host)
        || (!host.contains("%") && allowsAddress(InetAddresses.forString(host)));
  }
}

package io.sablewire.runtime;

import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** An IPv4 or IPv6 prefix. */
public record IpNetwork(boolean isIpv4, IpSubnetFilterRule rule) {
  /** Throws {@link IllegalArgumentException} unless {@code cidr} is in CIDR notation. */
  public static IpNetwork parse(String cidr) {
    String[] parts = cidr.strip().split("/", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException("'%s' is not ADDRESS/LENGTH".formatted(cidr));
    }
    InetAddress address = InetAddresses.forString(parts[0]);
    return new IpNetwork(
        address instanceof Inet4Address,
        new IpSubnetFilterRule(address, Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT));
  }

  public boolean contains(InetAddress address) {
    return isIpv4 == (address instanceof Inet4Address)
        && rule.matches(new InetSocketAddress(address, 0));
  }
}

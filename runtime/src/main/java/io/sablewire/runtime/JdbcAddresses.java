package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;

/**
 * Formats server addresses for pgjdbc. It compares a host with the addresses of a certificate as
 * text, so an IPv6 address must have the JDK's uncompressed form.
 */
public final class JdbcAddresses {
  private JdbcAddresses() {}

  public static String formatHost(HostAndPort address) {
    String host = address.getHost();
    return host.contains(":") && InetAddresses.isInetAddress(host)
        ? HostAndPort.fromHost(InetAddresses.forString(host).getHostAddress()).toString()
        : host;
  }

  /** {@code address} has the form HOST:PORT. */
  public static String formatUrl(String address, String databaseName) {
    HostAndPort server = HostAndPort.fromString(address);
    return "jdbc:postgresql://%s:%d/%s"
        .formatted(formatHost(server), server.getPort(), databaseName);
  }
}

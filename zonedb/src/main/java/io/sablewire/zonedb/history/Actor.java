package io.sablewire.zonedb.history;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a write, and through which interface.
 *
 * @param credentialId the id of a token or TSIG key, {@link #OPERATOR_ID}, or a database role
 * @param address the peer of the client's connection
 */
public record Actor(@Nullable String credentialId, @Nullable InetAddress address, Interface via) {
  public static final String OPERATOR_ID = "operator";

  /** The actor of a write that has no client. */
  public static final Actor SYSTEM = new Actor(null, null, Interface.SYSTEM);

  /** Each code is stored, and must not change. */
  public enum Interface {
    /** Written by an older or a newer program. */
    UNKNOWN(0),
    SYSTEM(1),
    HTTP(2),
    CLOUDFLARE(3),
    RFC2136(4),
    /** The function {@code update_zone_settings}. */
    SQL(5),
    /** A secondary zone's refresh. */
    TRANSFER(6);

    final int code;

    Interface(int code) {
      this.code = code;
    }
  }
}

package io.sablewire.edge.dns;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import java.util.Arrays;

/**
 * A name in both forms that a query needs.
 *
 * @param wire uncompressed wire format, with the letter case to use in the response
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
record WireName(byte[] wire, DnsName name) {
  static WireName fromWire(byte[] wire) {
    return new WireName(wire, new DnsName(NameKey.fromWire(wire, 0)));
  }

  /** Returns the wire format of {@code ancestor} in this name's letter case. */
  byte[] getSuffix(DnsName ancestor) {
    return Arrays.copyOfRange(wire, wire.length - ancestor.key().toWire().length, wire.length);
  }
}

package io.sablewire.edge.dns;

import com.google.common.base.Ascii;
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

  /** Returns the canonical form of {@code wire}. No label length is the code of a letter. */
  static byte[] toLowerCase(byte[] wire) {
    byte[] lowered = new byte[wire.length];
    for (int index = 0; index < wire.length; index++) {
      lowered[index] = (byte) Ascii.toLowerCase((char) (wire[index] & 0xff));
    }
    return lowered;
  }

  /** Returns the wire format of {@code ancestor} in this name's letter case. */
  byte[] getSuffix(DnsName ancestor) {
    return Arrays.copyOfRange(wire, wire.length - ancestor.key().toWire().length, wire.length);
  }
}

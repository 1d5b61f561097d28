package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.data.Dataset;
import java.nio.ByteBuffer;

/**
 * A datagram that a {@link SiteProbe} returns unchanged. It also renews the probe's query load.
 *
 * @param dataset the zones to query
 * @param queryRate the queries per second that each of the probe's edge nodes gets
 */
public record EchoRequest(int roundIndex, int hostIndex, Dataset dataset, int queryRate) {
  /** Takes the position of {@link ProbeRequest#dnsPort}, which is never 0. */
  private static final char MARKER = 0;

  private static final int BYTES = Character.BYTES + 4 * Integer.BYTES + Long.BYTES;

  static boolean isEcho(ByteBuffer datagram) {
    return datagram.remaining() == BYTES && datagram.getChar(0) == MARKER;
  }

  public static EchoRequest decode(ByteBuffer datagram) {
    ByteBuffer fields = datagram.duplicate().position(Character.BYTES);
    return new EchoRequest(
        fields.getInt(),
        fields.getInt(),
        new Dataset(fields.getLong(), fields.getInt()),
        fields.getInt());
  }

  public ByteBuffer encode() {
    return ByteBuffer.allocate(BYTES)
        .putChar(MARKER)
        .putInt(roundIndex)
        .putInt(hostIndex)
        .putLong(dataset.seed())
        .putInt(dataset.zoneCount())
        .putInt(queryRate)
        .flip();
  }
}

package io.sablewire.benchmarks.load;

import java.nio.ByteBuffer;
import java.util.List;
import org.xbill.DNS.Message;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;

/**
 * What a generator asks of a {@link SiteProbe}. It precedes the DNS query in a datagram.
 *
 * @param dnsPort the port of the edge node to query, on the probe's host
 * @param expectedValue the reply is withheld until {@code field} shows this value or a successor
 * @param ageNanos the age of the change when the request was sent
 */
record ProbeRequest(int dnsPort, Field field, long expectedValue, long ageNanos) {
  /** The {@code expectedValue} that the first answer satisfies. */
  static final long ANY_VALUE = 0;

  private static final int BYTES = Short.BYTES + Byte.BYTES + 2 * Long.BYTES;

  private static final long MAX_SUCCESSORS = 1 << 16;
  private static final List<Field> FIELDS = List.of(Field.values());

  static ProbeRequest decode(ByteBuffer datagram) {
    return new ProbeRequest(
        datagram.getChar(), FIELDS.get(datagram.get()), datagram.getLong(), datagram.getLong());
  }

  ByteBuffer encode(ByteBuffer query) {
    return ByteBuffer.allocate(BYTES + query.remaining())
        .putChar((char) dnsPort)
        .put((byte) FIELDS.indexOf(field))
        .putLong(expectedValue)
        .putLong(ageNanos)
        .put(query)
        .flip();
  }

  boolean isSatisfiedBy(Message response) {
    long value =
        response.getSection(Section.ANSWER).stream()
            .filter((Record answer) -> answer.getType() == field.getQueryType())
            .mapToLong(field::readValue)
            .findFirst()
            .orElse(Field.ABSENT);
    return expectedValue == ANY_VALUE
        || (value >= expectedValue && value < expectedValue + MAX_SUCCESSORS);
  }
}

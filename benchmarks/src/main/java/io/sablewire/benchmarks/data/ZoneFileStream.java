package io.sablewire.benchmarks.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Iterators;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Iterator;
import java.util.function.LongToIntFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Generates zone files as streams, in constant memory. */
public final class ZoneFileStream {
  private static final int LINES_PER_CHUNK = 4096;

  /** One thread that generates and uploads is slower than an API node's sort. */
  private static final int CONCURRENT_CHUNKS = 8;

  private ZoneFileStream() {}

  /** Returns the zone's records without SOA and NS, with names in pseudorandom order. */
  public static InputStream open(SeededZone zone, int revision) {
    return openRevisions(zone, _ -> revision);
  }

  /** Like {@link #open(SeededZone, int)}, with a revision for each record index. */
  public static InputStream openRevisions(SeededZone zone, LongToIntFunction revisions) {
    return open(
        zone,
        (text, nameIndex) -> {
          long address = zone.getAddress(nameIndex, revisions.applyAsInt(nameIndex));
          text.append(zone.getLabel(nameIndex)).append(" A ").append(address >>> 24);
          for (int shift = 16; shift >= 0; shift -= 8) {
            text.append('.').append((address >>> shift) & 255);
          }
          for (int i = 0; i < zone.otherRecordsPerName(); i++) {
            appendOtherRecord(text.append('\n'), zone.getLabel(nameIndex), nameIndex + i, address);
          }
        });
  }

  /**
   * Consecutive values of {@code typeIndex} select different types. The RDATA holds {@code value}.
   */
  private static void appendOtherRecord(
      StringBuilder text, String label, long typeIndex, long value) {
    switch ((int) (typeIndex % 10)) {
      case 0, 3, 6 ->
          text.append(label)
              .append(" AAAA 2001:db8::")
              .append(Long.toHexString(value >>> 16))
              .append(':')
              .append(Long.toHexString(value & 0xffff));
      case 1 -> text.append(label).append(" MX 10 m").append(value).append(".mail.example.");
      case 2 -> text.append(label).append(" TXT \"v=spf1 a:h").append(value).append(" -all\"");
      case 4, 7 ->
          text.append("www-")
              .append(label)
              .append(" CNAME h")
              .append(value)
              .append(".cdn.example.");
      case 5 ->
          text.append("_sip._tcp.")
              .append(label)
              .append(" SRV 0 5 5060 h")
              .append(value)
              .append(".sip.example.");
      case 8 ->
          text.append("sub-").append(label).append(" NS ns").append(value).append(".example.");
      default -> text.append(label).append(" CAA 0 issue \"ca").append(value).append(".example\"");
    }
  }

  /**
   * Returns one line from the thread-safe {@code lineWriter} for each record index of {@code zone}.
   */
  public static InputStream open(SeededZone zone, ObjLongConsumer<StringBuilder> lineWriter) {
    Iterator<InputStream> chunks =
        LongStream.iterate(
                0,
                index -> index == 0 || index < zone.recordCount(),
                index -> index + LINES_PER_CHUNK)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CHUNKS, startIndex -> generateChunk(zone, startIndex, lineWriter)))
            .iterator();
    return new SequenceInputStream(Iterators.asEnumeration(chunks));
  }

  private static InputStream generateChunk(
      SeededZone zone, long startIndex, ObjLongConsumer<StringBuilder> lineWriter) {
    StringBuilder text = new StringBuilder(32 * LINES_PER_CHUNK);
    if (startIndex == 0) {
      text.append("$ORIGIN %s\n$TTL %d\n".formatted(zone.name(), SeededZone.TTL_SECONDS));
    }
    for (long index = startIndex;
        index < Math.min(zone.recordCount(), startIndex + LINES_PER_CHUNK);
        index++) {
      lineWriter.accept(text, index);
      text.append('\n');
    }
    return new ByteArrayInputStream(text.toString().getBytes(US_ASCII));
  }
}

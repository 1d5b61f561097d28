package io.sablewire.core.dnssec;

import com.google.common.collect.ImmutableMap;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DNSSEC.Algorithm;
import org.xbill.DNS.Type;

/** The rules for the DNSKEY records of other signers, which a client adds to a signed zone. */
public final class ForeignKeys {
  public static final int MAX_KEY_COUNT = 16;

  /** RFC 6605 section 4 and RFC 8080 section 3. */
  private static final ImmutableMap<Integer, Integer> KEY_BYTES_BY_ALGORITHM =
      ImmutableMap.of(
          Algorithm.ECDSAP256SHA256, 64,
          Algorithm.ECDSAP384SHA384, 96,
          Algorithm.ED25519, 32,
          Algorithm.ED448, 57);

  private ForeignKeys() {}

  /** Checks the DNSKEY records that {@code edited} adds to the RRsets {@code previous}. */
  public static void checkEdit(Zone zone, NameRecords edited, Supplier<@Nullable RRset> previous) {
    List<Bytes> records = edited.name().isApex() ? edited.listRdata(Type.DNSKEY) : List.of();
    KeySet keys = records.isEmpty() ? null : KeySet.find(zone.settings());
    if (keys == null) {
      return;
    }
    RRset stored = previous.get();
    List<Bytes> storedRecords = stored == null ? List.of() : stored.rdata();
    for (Bytes rdata : records) {
      String violation =
          storedRecords.contains(rdata) ? null : findViolation(keys, rdata, records.size());
      if (violation != null) {
        throw new InvalidInputException(
            "Invalid DNSKEY RRset at %s: %s".formatted(zone.domain(), violation));
      }
    }
  }

  private static @Nullable String findViolation(KeySet keys, Bytes rdata, int recordCount) {
    if (recordCount > MAX_KEY_COUNT) {
      return "a signed zone can publish at most %d keys of other signers".formatted(MAX_KEY_COUNT);
    }
    int protocol = Byte.toUnsignedInt(rdata.array()[2]);
    int algorithm = Byte.toUnsignedInt(rdata.array()[3]);
    int keyBytes = rdata.length() - ZoneKey.HEADER_BYTES;
    int expectedBytes = KEY_BYTES_BY_ALGORITHM.getOrDefault(algorithm, keyBytes);
    if (protocol != ZoneKey.PROTOCOL) {
      return "protocol=%d must be 3".formatted(protocol);
    }
    if (keyBytes != expectedBytes) {
      return "a key of algorithm=%d has %d bytes, not %d"
          .formatted(algorithm, expectedBytes, keyBytes);
    }
    int keyTag = ZoneKey.computeKeyTag(rdata);
    boolean collides =
        algorithm == ZoneKey.ALGORITHM
            && keys.listKeys().stream()
                .anyMatch(key -> key.getKeyTag() == keyTag && !key.dnskeyRdata().equals(rdata));
    return collides
        ? "one of the zone's own keys has key_tag=%d; roll that key over first".formatted(keyTag)
        : null;
  }
}

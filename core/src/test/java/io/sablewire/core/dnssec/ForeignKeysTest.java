package io.sablewire.core.dnssec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.rdata.RdataCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** With one of the invalid keys in its DNSKEY RRset, BIND 9.18 rejects every answer of a zone. */
class ForeignKeysTest {
  private static final DnsName DOMAIN = DnsName.parse("example.net");

  /** The keys of RFC 6605 section 6. */
  private static final String P256_KEY =
      "GojIhhXUN/u4v54ZQqGSnyhWJwaubCvTmeexv7bR6edbkrSqQpF64cYbcB7wNcP+e+MAnLr+Wi9xMWyQLc8NAA==";

  private static final String P384_KEY =
      "xKYaNhWdGOfJ+nPrL8/arkwf2EY3MDJ+SErKivBVSum1w/egsXvSADtNJhyem5RCOpgQ6K8X1DRSEkrbYQ+OB+v8/uX45NBwY8rp65F6Glur8I/mlVNgF6W/qTI37m40";

  private static final String MISTYPED_P256_KEY =
      "GojIhhXUN/u4v54ZQqGSnyhWJwaubCvTmeexv7bR6edbkrSqQpF64cYbcB7wNcP+e+MAnLr+Wi9xMWyQLc9NAA==";

  private static final KeySet KEYS = KeySet.create(createKey("0101", 1), createKey("0100", 2));

  private static ZoneKey createKey(String flags, int number) {
    return new ZoneKey(
        Bytes.parseHex(flags + "030d" + ("0" + number).repeat(64)), Bytes.parseHex("e" + number));
  }

  @ParameterizedTest
  @ValueSource(strings = {"256 3 13 " + P256_KEY, "257 3 14 " + P384_KEY, "256 3 8 AwEAAb8="})
  void acceptsAndPublishesAValidKey(String text) {
    List<Bytes> stored = List.of(RdataCodec.parse(Type.DNSKEY, text));
    checkEdit(stored);
    assertThat(listPublishedKeys(KEYS, stored)).hasSize(3).containsAll(stored);
  }

  @ParameterizedTest
  @CsvSource({
    "256 3 13 " + MISTYPED_P256_KEY + ", not a point",
    "256 3 13 AAAA, has 64 bytes",
    "256 2 13 " + P256_KEY + ", protocol=2",
    "256 3 8 /w==, RSA",
    "256 3 5 AQ==, RSA",
    "256 3 10 AAAA, RSA"
  })
  void refusesAnInvalidKeyInAnEditAndOmitsAStoredOne(String text, String message) {
    List<Bytes> stored = List.of(RdataCodec.parse(Type.DNSKEY, text));
    assertThatThrownBy(() -> checkEdit(stored)).hasMessageContaining(message);
    assertThat(listPublishedKeys(KEYS, stored)).hasSize(2);
  }

  @Test
  void omitsTruncatedDataAndKeysAboveTheLimit() {
    assertThat(listPublishedKeys(KEYS, List.of(Bytes.parseHex("01")))).hasSize(2);
    List<Bytes> stored =
        IntStream.range(0, 120)
            .mapToObj(index -> Bytes.parseHex("0100030f%064x".formatted(index)))
            .toList();
    assertThat(listPublishedKeys(KEYS, stored)).hasSize(2 + ForeignKeys.MAX_KEY_COUNT);
  }

  @Test
  void omitsAKeyWithTheTagOfAnOwnKey() {
    Bytes foreign = RdataCodec.parse(Type.DNSKEY, "256 3 13 " + P256_KEY);
    // The tag is a sum of 16-bit words, so their order does not change it.
    Bytes own = foreign.slice(0, 4).concat(foreign.slice(6, 68)).concat(foreign.slice(4, 6));
    KeySet keys = KeySet.create(KEYS.ksk(), new ZoneKey(own, Bytes.EMPTY));
    assertThat(listPublishedKeys(keys, List.of(foreign))).hasSize(2).doesNotContain(foreign);
  }

  private static void checkEdit(List<Bytes> dnskeys) {
    ZoneSettings settings =
        ZoneSettings.DEFAULTS.applyPatch(
            JsonNodeFactory.instance.objectNode().set("dnssec_keys", KEYS.toJson()));
    Zone zone = new Zone(1, DOMAIN, ZoneStatus.ACTIVE, settings, 1, 0);
    ForeignKeys.checkEdit(zone, createApex(dnskeys), () -> null);
  }

  private static List<Bytes> listPublishedKeys(KeySet keys, List<Bytes> stored) {
    return ApexKeys.addKeys(DOMAIN, createApex(stored), keys).listRdata(Type.DNSKEY);
  }

  private static NameRecords createApex(List<Bytes> dnskeys) {
    return new NameRecords(NameKey.APEX, List.of(new RRset(Type.DNSKEY, 60, dnskeys)));
  }
}

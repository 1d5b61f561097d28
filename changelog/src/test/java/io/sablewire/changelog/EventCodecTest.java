package io.sablewire.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EventCodecTest {
  private static final String EVENT =
      """
      {"format":1,"domain":"shop.test.","version":7,"history_token":"-9223372036854775808",\
      "previous_token":"5","zone_id":"42","kind":"edit_records",\
      "name_keys":["","777777002a00","0101010200"],"types":[1,65535],"settings":["min_ttl"]}""";

  @Test
  void writesAndReadsFormatOne() {
    Change change = createChange(List.of(NameKey.APEX, parseKey("*.www"), parseKey("\\000\\001")));
    assertThat(new String(EventCodec.encode(change), UTF_8)).isEqualTo(EVENT);
    assertThat(decodeText(EVENT)).isEqualTo(change);
    assertThat(decodeText("\uFEFF " + EVENT.replace("shop.test.", "Shop.TEST") + "\r\n"))
        .isEqualTo(change);
  }

  @Test
  void carriesChargeAndIgnoresMalformedOne() {
    Change change = createChange(List.of(NameKey.APEX)).withCharge(new Charge("acme", 500, 9000));
    assertThat(EventCodec.decode(EventCodec.encode(change))).isEqualTo(change);
    assertThat(decodeText(EVENT.replace("}", ",\"account\":7,\"value_bytes\":-1}")).charge())
        .isEqualTo(Charge.NONE);
  }

  @Test
  void limitsSizeOfLargestEvent() {
    NameKey longest = parseKey(("\\000".repeat(62) + ".").repeat(4));
    Change decoded =
        EventCodec.decode(EventCodec.encode(createChange(Collections.nCopies(10_000, longest))));
    assertThat(decoded.names()).hasSize(EventCodec.MAX_LIST_LENGTH).containsOnly(longest);
  }

  @Test
  void readsNewerFormatOrKindAsUnknown() {
    assertThat(decodeText(EVENT.replace(":1,", ":2,").replace("[1,65535]", "{}")).kind())
        .isEqualTo(Change.Kind.UNKNOWN);
    assertThat(decodeText(EVENT.replace("edit_records", "sign")).kind())
        .isEqualTo(Change.Kind.UNKNOWN);
  }

  @Test
  void refusesUnreadableEvents() {
    assertThatThrownBy(() -> EventCodec.decode(null)).isInstanceOf(InvalidInputException.class);
    for (String text :
        List.of(
            "",
            "null",
            "[".repeat(100_000),
            EVENT + EVENT,
            EVENT + " ".repeat(EventCodec.MAX_EVENT_BYTES),
            EVENT.replace(":7,", ":0,"),
            EVENT.replace(":7,", ":1e99,"),
            EVENT.replace("2a00", "2a"),
            EVENT.replace("2a00", "4100"),
            EVENT.replace("2a00", "6100".repeat(20_000)),
            EVENT.replace("shop", "a".repeat(64)))) {
      assertThatThrownBy(() -> decodeText(text)).isInstanceOf(InvalidInputException.class);
    }
  }

  @Test
  void decodesOrRefusesEveryMutation() {
    Random random = new Random(1);
    byte[] alphabet = "0123456789abcdef\"\\{}[],:.-*\0".getBytes(UTF_8);
    int decodedCount = 0;
    int refusedCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      byte[] bytes = EVENT.getBytes(UTF_8);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        int index = random.nextInt(bytes.length);
        switch (random.nextInt(8)) {
          case 0 -> bytes[index] = (byte) random.nextInt();
          case 1 -> bytes = Arrays.copyOf(bytes, index + 1);
          case 2 -> System.arraycopy(bytes, index, bytes, index / 2, (bytes.length - index) / 8);
          default -> bytes[index] = alphabet[random.nextInt(alphabet.length)];
        }
      }
      Change change;
      try {
        change = EventCodec.decode(bytes);
      } catch (InvalidInputException e) {
        refusedCount++;
        continue;
      }
      decodedCount++;
      assertThat(EventCodec.decode(EventCodec.encode(change))).isEqualTo(change);
      change
          .names()
          .forEach(name -> assertThat(NameKey.fromWire(name.toWire(), 0)).isEqualTo(name));
    }
    assertThat(List.of(decodedCount, refusedCount)).allMatch(count -> count > 1000);
  }

  private static NameKey parseKey(String name) {
    return DnsName.parse(name).key();
  }

  private static Change decodeText(String text) {
    return EventCodec.decode(text.getBytes(UTF_8));
  }

  private static Change createChange(List<NameKey> names) {
    return new Change(
        DnsName.parse("shop.test"),
        new DomainVersion(7, Long.MIN_VALUE),
        5,
        42,
        Change.Kind.EDIT_RECORDS,
        names,
        List.of(1, 65535),
        List.of("min_ttl"));
  }
}

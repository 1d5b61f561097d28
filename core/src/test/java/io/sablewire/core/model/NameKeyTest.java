package io.sablewire.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.keys.EdgeKeys;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Name;

class NameKeyTest {
  @Test
  void ordersAndDecodesNamesAsDnsjavaDoes() throws IOException {
    Random random = new Random(1);
    Name previous = Name.root;
    for (int i = 0; i < 20_000; i++) {
      Name name = createName(random);
      DnsName encoded = DnsName.fromName(name);
      assertThat(encoded.toName().toWire()).isEqualTo(name.toWireCanonical());
      assertThat(DnsName.parse(encoded.toString())).isEqualTo(encoded);
      assertThat(Integer.signum(encoded.compareTo(DnsName.fromName(previous))))
          .as("%s against %s", name, previous)
          .isEqualTo(Integer.signum(name.compareTo(previous)));
      assertThat(encoded.isWithin(DnsName.fromName(previous))).isEqualTo(name.subdomain(previous));
      assertThat(encoded.key().bytes()).isLessThan(NameKey.UPPER_BOUND);
      previous = name;
    }
  }

  /** Stored zone ids and shards depend on these values. */
  @Test
  void keepsKeyFormat() {
    DnsName name = DnsName.parse("A\\000.Test");
    assertThat(EdgeKeys.getDomainKey(name).toHex()).isEqualTo("01" + "7465737400" + "61010100");
    assertThat(EdgeKeys.getNameKey(258, NameKey.WILDCARD).toHex())
        .isEqualTo("02" + "0000000000000102" + "01" + "2a00");
  }

  @Test
  void refusesAmbiguousText() {
    for (String text :
        List.of("", "@", "a b.test", "caf\u00e9.test", "a..test", "x".repeat(64) + ".test")) {
      assertThatThrownBy(() -> DnsName.parse(text))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageStartingWith("Invalid name");
    }
  }

  private static Name createName(Random random) throws IOException {
    int[] alphabet = {0, 1, 2, '*', '.', 'A', 'a', 0xc0, 0xff};
    ByteArrayOutputStream wire = new ByteArrayOutputStream();
    for (int labelCount = random.nextInt(4); labelCount > 0; labelCount--) {
      int length = 1 + random.nextInt(2);
      wire.write(length);
      random.ints(length, 0, alphabet.length).forEach(index -> wire.write(alphabet[index]));
    }
    wire.write(0);
    return new Name(wire.toByteArray());
  }
}

package io.sablewire.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;

class DnsNameTest {
  private static final List<String> FRAGMENTS =
      List.of("a", "z9", "-", "_", ".", ".", "b.", "B", "*", "\\.", "\\000", "x".repeat(61));

  @Test
  void parsesAndFormatsNamesAsDnsjavaDoes() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      StringBuilder text = new StringBuilder();
      for (int count = 1 + random.nextInt(8); count > 0; count--) {
        text.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
      }
      compareWithDnsjava(text.toString());
    }
  }

  @Test
  void hasTheLengthLimitsOfDnsjava() {
    for (int labelLength = 59; labelLength <= 65; labelLength++) {
      for (String prefix : List.of("", ("y".repeat(63) + ".").repeat(3))) {
        compareWithDnsjava(prefix + "x".repeat(labelLength));
        compareWithDnsjava(prefix + "x".repeat(labelLength) + ".");
      }
    }
  }

  private static void compareWithDnsjava(String text) {
    Name expected;
    try {
      expected = Name.fromString(text, Name.root);
    } catch (TextParseException _) {
      assertThatThrownBy(() -> DnsName.parse(text), text).isInstanceOf(InvalidInputException.class);
      return;
    }
    DnsName name = DnsName.parse(text);
    assertThat(name).as(text).isEqualTo(DnsName.fromName(expected));
    assertThat(name.toString()).as(text).isEqualTo(expected.canonicalize().toString());
  }
}

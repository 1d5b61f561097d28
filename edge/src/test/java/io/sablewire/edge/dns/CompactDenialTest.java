package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Name;

class CompactDenialTest {
  private static final String APEX = "z.";

  /** With a first label of 58 bytes, a name below this one has 254 bytes. */
  private static final String SUFFIX = ("." + "s".repeat(63)).repeat(3) + "." + APEX;

  @Test
  void prependsALabelWhereOneFits() throws IOException {
    assertSuccessor("a.z.", false, "\\000.a.z.");
    assertSuccessor(APEX, false, "\\000.z.");
    assertSuccessor("a".repeat(57) + SUFFIX, false, "\\000." + "a".repeat(57) + SUFFIX);
  }

  @Test
  void extendsOrIncrementsALabelOtherwise() throws IOException {
    String label = "a".repeat(58);
    assertSuccessor("sub.z.", true, "sub\\000.z.");
    assertSuccessor("a".repeat(63) + ".z.", true, "a".repeat(62) + "b.z.");
    assertSuccessor(label + SUFFIX, false, label + "\\000" + SUFFIX);
    assertSuccessor(label + "a" + SUFFIX, false, label + "b" + SUFFIX);
    assertSuccessor(label + "\\@" + SUFFIX, false, label + "[" + SUFFIX);
    assertSuccessor(label + "\\255" + SUFFIX, false, "a".repeat(57) + "b" + SUFFIX);
    assertSuccessor(
        "\\255".repeat(59) + SUFFIX, false, "s".repeat(62) + "t" + SUFFIX.substring(64));
  }

  @Test
  void wrapsToTheApexAfterTheLastPossibleName() throws IOException {
    assertSuccessor("\\255".repeat(59) + ("." + "\\255".repeat(63)).repeat(3) + ".z.", false, APEX);
  }

  private static void assertSuccessor(String name, boolean isCut, String expected)
      throws IOException {
    byte[] successor =
        CompactDenial.computeSuccessor(
            Name.fromString(name).toWire(), Name.fromString(APEX).length(), isCut);
    assertThat(successor).isEqualTo(Name.fromString(expected).toWire());
  }
}

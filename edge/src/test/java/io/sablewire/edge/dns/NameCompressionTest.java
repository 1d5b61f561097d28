package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

final class NameCompressionTest {
  @Test
  void limitsTheChainOfPointersInOneName() throws IOException {
    ResponderFixture fixture = new ResponderFixture();
    List<String> records =
        IntStream.rangeClosed(1, 24)
            .mapToObj(
                index -> "shop.test. 60 MX %d %sshop.test.".formatted(index, "a.".repeat(index)))
            .toList();
    fixture.addZone("shop.test.", "{}", String.join("\n", records) + "\n");

    byte[] reply =
        fixture.exchangeBytes(AnswerCase.createQuery("shop.test.", Type.MX).toWire(), true);

    Message message = new Message(reply);
    assertThat(ResponderFixture.formatSection(message, Section.ANSWER)).isEqualTo(records);
    // The last and longest target ends with a pointer.
    assertThat(countPointers(reply, reply.length - 2 - (message.getOPT() == null ? 0 : 11)))
        .isBetween(1, 8);
  }

  private static int countPointers(byte[] message, int offset) {
    int length = Byte.toUnsignedInt(message[offset]);
    if (length >= Query.POINTER_TAG) {
      return 1 + countPointers(message, ByteBuffer.wrap(message).getChar(offset) & 0x3fff);
    }
    return length == 0 ? 0 : countPointers(message, offset + length + 1);
  }
}

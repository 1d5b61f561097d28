package io.sablewire.core.rdata;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.InvalidInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class AnswerReaderTest {
  private static final Name OWNER = Name.fromConstantString("WWW.Example.test.");

  private static final Map<Integer, String> TEXTS_BY_TYPE =
      new TreeMap<>(
          Map.of(
              Type.A, "192.0.2.1",
              Type.NS, "NS.example.test.",
              Type.SOA, "ns.example.test. noc.example.test. 4294967295 2 3 4 5",
              Type.MX, "10 mail.www.example.test.",
              Type.TXT, "\"\\192\\012\"",
              Type.SRV, "1 2 3 example.test.",
              Type.NAPTR, "1 2 \"s\" \"SIP+D2U\" \"\" example.test.",
              Type.RRSIG, "A 13 2 60 20300101000000 20200101000000 1 example.test. AAAA",
              Type.HTTPS, "1 example.test. port=53"));

  private static byte[] encodeMessage() throws IOException {
    Message message = Message.newQuery(Record.newRecord(OWNER, Type.AXFR, DClass.IN));
    for (Map.Entry<Integer, String> entry : TEXTS_BY_TYPE.entrySet()) {
      message.addRecord(
          Record.fromString(OWNER, entry.getKey(), DClass.IN, 60, entry.getValue(), Name.root),
          Section.ANSWER);
    }
    return message.toWire();
  }

  @Test
  void readsCompressedRecordsAsTheTextParserDoes() throws IOException {
    AnswerReader reader = new AnswerReader(encodeMessage());
    TEXTS_BY_TYPE.forEach(
        (type, text) -> {
          assertThat(reader.readRecord()).isTrue();
          assertThat(reader.getType()).isEqualTo(type);
          assertThat(reader.getTtl()).isEqualTo(60);
          assertThat(reader.readOwner()).hasToString("www.example.test.");
          assertThat(reader.readRdata()).isEqualTo(RdataCodec.parse(type, text));
          if (type == Type.SOA) {
            assertThat(reader.readSerial()).isEqualTo(4294967295L);
          }
        });
    assertThat(reader.readRecord()).isFalse();
  }

  @Test
  void reportsAnyDamageAsInvalidInput() throws IOException {
    byte[] valid = encodeMessage();
    Random random = new Random(1);
    int errorCount = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] wire =
          Arrays.copyOf(valid, i % 10 == 0 ? 1 + random.nextInt(valid.length) : valid.length);
      for (int j = random.nextInt(3); j >= 0; j--) {
        wire[random.nextInt(wire.length)] = (byte) random.nextInt(256);
      }
      try {
        for (AnswerReader reader = new AnswerReader(wire); reader.readRecord(); ) {
          assertThat(reader.readOwner().key().isValid()).isTrue();
          assertThat(reader.readRdata()).isNotNull();
        }
      } catch (InvalidInputException _) {
        errorCount++;
      }
    }
    assertThat(errorCount).isBetween(10_000, 49_000);
  }

  @Test
  void expandsTheNamesOfEveryType() {
    for (int type = 1; type < 512; type++) {
      byte[] wire = new byte[Header.LENGTH + 11 + 40];
      ByteBuffer.wrap(wire)
          .putShort(AnswerReader.ANSWER_COUNT_OFFSET, (short) 1)
          .position(Header.LENGTH + 1)
          .putShort((short) type)
          .putShort((short) DClass.IN)
          .putInt(-1)
          .putShort((short) 40);
      AnswerReader reader = new AnswerReader(wire);
      assertThat(reader.readRecord()).isTrue();
      assertThat(reader.getTtl()).isZero();
      Throwable error = Assertions.catchThrowable(reader::readRdata);
      assertThat(error == null || error instanceof InvalidInputException)
          .as("type=%d: %s", type, error)
          .isTrue();
    }
  }
}

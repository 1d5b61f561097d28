package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.RdataCodec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;

class ExactRdataTest {
  private static final DnsName DOMAIN = DnsName.parse("example.test");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CAA   | 0 Issue "ca.example"
          APL   | 2:::ffff:192.0.2.0/120
          HTTPS | 1 . ipv6hint=::ffff:192.0.2.1 ech
          GPOS  | a b c
          NULL  | \\# 1 00
          MX    | 10 mail.other.
          """)
  void updatesAndResponsesKeepTheBytes(String mnemonic, String text) throws IOException {
    int type = RecordTypes.parseType(mnemonic);
    Bytes rdata = RdataCodec.parse(type, text);

    assertThat(parseRecord(type, DClass.IN, rdata, Section.UPDATE))
        .isEqualTo(new UpdateRecord(DOMAIN, type, DClass.IN, 0, rdata));
    assertThat(
            Responses.createRecords(DOMAIN.toName(), new RRset(type, 0, List.of(rdata)))
                .getFirst()
                .toWire(Section.ANSWER))
        .endsWith(rdata.array());
  }

  /** Earlier releases stored each of these values. */
  @ParameterizedTest
  @CsvSource({"X25, 023132", "NSEC, 00", "HTTPS, 00010000020000", "NAPTR, 000100010000017800"})
  void malformedRecordCanBeMatchedAndDeletedButNotAdded(String mnemonic, String hex)
      throws IOException {
    int type = RecordTypes.parseType(mnemonic);
    Bytes rdata = Bytes.parseHex(hex);

    assertThat(parseRecord(type, DClass.NONE, rdata, Section.UPDATE).rdata()).isEqualTo(rdata);
    assertThat(parseRecord(type, DClass.IN, rdata, Section.PREREQ).rdata()).isEqualTo(rdata);
    assertThat(RdataCodec.formatForExport(type, rdata))
        .isEqualTo("%s\t\\# %d %s", mnemonic, rdata.length(), hex);
    assertThatThrownBy(() -> parseRecord(type, DClass.IN, rdata, Section.UPDATE))
        .isInstanceOf(RcodeException.class);
  }

  private static UpdateRecord parseRecord(int type, int dclass, Bytes rdata, int section)
      throws IOException {
    Message update = Message.newUpdate(DOMAIN.toName());
    update.addRecord(new OpaqueRecord(DOMAIN.toName(), type, dclass, 0, rdata.array()), section);
    Message parsed = MessageParser.parseMessage(update.getHeader(), update.toWire());
    return UpdateRecord.parse(
        parsed.getSection(section).getFirst(), DOMAIN, section == Section.UPDATE);
  }
}

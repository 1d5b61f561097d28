package io.sablewire.core.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.sablewire.core.rdata.RdataCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Edits of one name. RRsets are separated by {@code ;} and their records by {@code ,}. */
class DnssecRulesTest {
  private static final DnsName DOMAIN = DnsName.parse("z.test");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          www.z.test | ''                  | RRSIG SIGNATURE             | signed zones
          www.z.test | ''                  | NSEC z.test. A RRSIG NSEC   | signed zones
          www.z.test | NSEC a.z.test. A    | NSEC b.z.test. A            | signed zones
          z.test     | ''                  | NSEC3PARAM 1 0 0 -          | signed zones
          2t7b4g4vsa5smi47k61mv5bv1a22bojr.z.test | '' | NSEC3 1 0 0 - 2t7b4g4vsa5smi47k61mv5bv1a22bojr A | signed zones
          z.test     | ''                  | CDS 1 13 9 ab               | algorithm=13
          z.test     | CDS 1 13 9 ab       | CDS 1 13 9 ab,1 13 9 cd     | algorithm=13
          z.test     | CDS 1 13 9 ab;DNSKEY 257 3 13 AAAA | CDS 1 13 9 ab | algorithm=13
          """)
  void refusesEdit(String owner, String before, String after, String expectedReason) {
    assertThatThrownBy(
            () -> parseName(owner, after).validateEdit(DOMAIN, () -> parseName(owner, before)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          www.z.test | RRSIG SIGNATURE;A 192.0.2.1       | RRSIG SIGNATURE;A 192.0.2.2
          www.z.test | RRSIG SIGNATURE;NSEC z.test. A    | NSEC z.test. A
          www.z.test | NSEC a.z.test. A,b.z.test. A      | NSEC a.z.test. A
          z.test     | CDS 1 13 9 ab                     | CDS 1 13 9 ab;A 192.0.2.1
          z.test     | CDS 1 13 9 ab,1 8 9 ab            | CDS 1 8 9 ab
          z.test     | CDS 1 13 9 ab                     | ''
          """)
  void keepsAndDeletesRecordsOfEarlierReleases(String owner, String before, String after) {
    assertThatCode(
            () -> parseName(owner, after).validateEdit(DOMAIN, () -> parseName(owner, before)))
        .doesNotThrowAnyException();
  }

  private static NameRecords parseName(String owner, String text) {
    List<RRset> rrsets = new ArrayList<>();
    String expanded =
        text.replace("SIGNATURE", "A 13 3 60 20300101000000 20200101000000 1 z.test. AAAA");
    for (String rrset : Splitter.on(';').omitEmptyStrings().split(expanded)) {
      String[] fields = rrset.split(" ", 2);
      int type = RecordTypes.parseType(fields[0]);
      rrsets.add(
          new RRset(
              type,
              60,
              Splitter.on(',')
                  .splitToStream(fields[1])
                  .map(data -> RdataCodec.parse(type, data))
                  .toList()));
    }
    return new NameRecords(DOMAIN.relativize(DnsName.parse(owner)), rrsets);
  }
}

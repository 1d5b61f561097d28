package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected results of the CDS and CNAME cases are those of named-checkzone 9.18. */
class DnssecImportTest {
  private static final String SIGNED_ZONE =
      """
      $TTL 60
      @ DNSKEY 257 3 13 AAAA
        NSEC3PARAM 1 0 0 -
        RRSIG DNSKEY 13 2 60 20300101000000 20200101000000 1 example.com. AAAA
      www A 192.0.2.1
        NSEC example.com. A RRSIG NSEC
        RRSIG A 13 3 60 20300101000000 20200101000000 1 example.com. AAAA
      2t7b4g4vsa5smi47k61mv5bv1a22bojr NSEC3 1 0 0 - 2t7b4g4vsa5smi47k61mv5bv1a22bojr A
        RRSIG NSEC3 13 3 60 20300101000000 20200101000000 1 example.com. AAAA
      """;

  @Test
  void refusesSignedZoneAtItsFirstSignature() {
    assertThatThrownBy(() -> ParsedZone.parse(SIGNED_ZONE))
        .hasMessageStartingWith("Zone file line 4: signed zones are valid only whole");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                                       | its apex lacks
          @ RRSIG SOA 13 2 60 2 1 1 @ AAAA~@ NS a                  | its apex lacks
          @ RRSIG SOA 13 2 60 2 1 1 @ AAAA~@ SOA a b 1 2 3 4 5     | its apex lacks
          @ RRSIG SOA 13 2 60 2 1 1 @ AAAA~@ NSEC3PARAM 1 0 151 -  | iterations=151
          """)
  void refusesPartlySignedZoneWithItsApex(String added, String expectedReason) {
    String text = SIGNED_ZONE.replace("PARAM 1 0", "PARAM 1 1") + added.replace('~', '\n');
    assertThatThrownBy(() -> ParsedZone.parse("example.com", text.getBytes(UTF_8), 4096, true))
        .hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"-1, signature expired at", "1, signature expires at", "10, ''"})
  void warnsOfASignatureThatExpiresSoon(int remainingDayCount, String expectedWarning)
      throws Exception {
    long expiration = Instant.now().plus(Duration.ofDays(remainingDayCount)).getEpochSecond();
    String text =
        """
        $TTL 60
        @ SOA a.example. b.example. 1 2 3 4 5
          NS a.example.
          DNSKEY 257 3 13 AAAA
          NSEC example.com. NS SOA RRSIG NSEC DNSKEY
          RRSIG SOA 13 2 60 %d 1 1 example.com. AAAA
        """
            .formatted(expiration);
    assertThat(
            ParsedZone.parse("example.com", text.getBytes(UTF_8), 4096, true)
                .report()
                .getWarnings())
        .hasSize(expectedWarning.isEmpty() ? 0 : 1)
        .allMatch(warning -> warning.line() == 6 && warning.message().contains(expectedWarning));
  }

  @Test
  void importsSignedZoneUnsignedIfLossIsAllowed() throws Exception {
    ParsedZone zone = ParsedZone.parseLossy("example.com", SIGNED_ZONE.getBytes(UTF_8), 4096);

    assertThat(zone.formatRecords())
        .containsExactly("@ 60 DNSKEY 257 3 13 AAAA", "www 60 A 192.0.2.1");
    assertThat(zone.recordCount()).isEqualTo(2);
    assertThat(zone.report().getWarnings())
        .map(ImportReport.Warning::line)
        .containsExactly(2L, 4L, 7L, 9L);
    assertThat(zone.report().getWarnings().getFirst().message())
        .endsWith("not published: a key of algorithm=13 has 64 bytes, not 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @ CDS 1 13 9 ab~@ TXT a                                      | 2 | algorithm=13
          @ DNSKEY 257 3 13 AAAA~@ CDS 1 8 9 ab~@ CDS 1 13 9 ab        | 3 | algorithm=8
          @ CDNSKEY 257 3 8 AAAA~@ DNSKEY 257 3 13 AAAA                | 2 | algorithm=8
          @ CDNSKEY 257 3 0 AA==~@ DNSKEY 257 3 13 AAAA                | 2 | algorithm=0
          @ CDS 0 0 0 00~@ CDS 1 13 9 ab~@ DNSKEY 257 3 13 AAAA        | 2 | must be the only one
          """)
  void namesTheLineOfAnInconsistentCds(String text, int expectedLine, String expectedReason) {
    assertThatThrownBy(() -> ParsedZone.parse("$TTL 60\n" + text.replace('~', '\n')))
        .hasMessageStartingWith("Zone file line %d: ", expectedLine)
        .hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@ CDS 0 0 0 00~@ CDNSKEY 0 3 0 AA==",
        "@ CDS 1 13 9 ab~@ DNSKEY 257 3 13 AAAA",
        "a CDS 1 13 9 ab~a CDNSKEY 257 3 8 AAAA",
        "c CNAME w~c KEY 512 3 8 AAECAw==",
        "c CNAME w~c SIG A 8 3 300 20300101000000 20200101000000 1 example.com. AAAA"
      })
  void storesBothRecords(String text) throws Exception {
    assertThat(ParsedZone.parse("$TTL 60\n" + text.replace('~', '\n')).formatRecords()).hasSize(2);
  }
}

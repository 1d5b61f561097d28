package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files that RFC 1035 reads differently from their authors. In a file, {@code ~} is a line break.
 */
class MisreadRecordsTest {
  private static ParsedZone parseFile(String text, int chunkBytes) throws Exception {
    return ParsedZone.parse("example.com", text.replace('~', '\n').getBytes(UTF_8), chunkBytes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a 60 MX 1 mx.EXAMPLE.com             | a 60 MX 1 mx.example.com.example.com.       | final dot
          a 60 CNAME example.com               | a 60 CNAME example.com.example.com.         | final dot
          a 60 CNAME cdn.example.net           | a 60 CNAME cdn.example.net.example.com.     | final dot
          a 60 SRV 1 2 3 s.example.com         | a 60 SRV 1 2 3 s.example.com.example.com.   | final dot
          a 60 HTTPS 1 s.example.net           | a 60 HTTPS 1 s.example.net.example.com.     | final dot
          $ORIGIN s~a.example.com 60 TXT "x"   | a.example.com.s 60 TXT "x"                  | final dot
          a 60 TXT one two                     | a 60 TXT "one" "two"                        | unquoted spaces
          a 60 SPF "one" two                   | a 60 SPF "one" "two"                        | unquoted spaces
          a 60 TXT k=rsa; p=abc                | a 60 TXT "k=rsa"                            | '; p=abc' is a comment
          a 60 CAA 0 issue ca.test;id=1        | a 60 CAA 0 issue "ca.test"                  | is a comment
          _x._tcp.@ 60 SRV 1 2 3 .             | _x._tcp 60 SRV 1 2 3 .                      | was read as _x._tcp.example.com.
          a 60 CNAME b.@                       | a 60 CNAME b.\\@.example.com.               | only by itself
          \\052.a 60 A 192.0.2.1               | *.a 60 A 192.0.2.1                          | was read as *.a.example.com.
          a 60 TXT "x\\073y"                   | a 60 TXT "xIy"                              | Route 53 writes ';'
          a 60 NAPTR 1 1 x s y .               | a 60 NAPTR \\# 11 0001000101780173017900       | BIND refuses
          a 60 AWS ALIAS AAAA b.test. Z1 true  | a 60 ALIAS b.test.                          | Route 53 alias
          ;; Domain: example.com.~;; Exported: 2020~@ 1 CNAME b.test. | @ 300 ALIAS b.test.  | read as an ALIAS
          a 1 A 192.0.2.1                      | a 1 A 192.0.2.1                             | automatic TTL
          a 60 CNAME b ; cf_tags=x,cf-proxied:true | a 60 CNAME b.example.com.               | proxied
          a 60 A 192.0.2.1 ; cf_tags=cf-proxied:false,team:dns | a 60 A 192.0.2.1            | tags
          a 60 A 192.0.2.1 ; AWS routing="WEIGHTED" | a 60 A 192.0.2.1                       | routing policy
          """)
  void warnsOnTheLine(String text, String expectedRecord, String expectedCause) throws Exception {
    ParsedZone zone =
        ParsedZone.parseLossy("example.com", text.replace('~', '\n').getBytes(UTF_8), 4096);

    assertThat(zone.formatRecords()).containsExactly(expectedRecord);
    assertThat(zone.report().getWarnings()).hasSize(1);
    ImportReport.Warning warning = zone.report().getWarnings().getFirst();
    assertThat(warning.line()).isEqualTo(text.split("~", -1).length);
    assertThat(warning.message()).contains(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a 60 A 192.0.2.1 ; cf_tags=cf-proxied:true | proxied
          a 60 A 192.0.2.1 ; AWS routing="FAILOVER"  | routing policy
          a 60 CNAME b ; CF_TAGS=CF-PROXIED:TRUE     | proxied
          $GENERATE 1-2 a$ 60 A "192.0.2.$" ; cf_tags=cf-proxied:true | proxied
          a 60 TXT v=DMARC1;p=reject                 | is a comment
          a 60 TXT v=DMARC1 ; p=reject               | is a comment
          a 60 SPF one;two                           | is a comment
          a 60 TXT ( v=DKIM1; k=rsa~"p=abc" )        | '; k=rsa' is a comment
          a 60 CAA 0 issue ca.test;id=1              | is a comment
          a 60 HINFO cpu os;2                        | is a comment
          a 60 HTTPS 1 . key667=a;b=c                | is a comment
          a 60 TXT v=spf1 mx -all                    | unquoted spaces
          a 60 TXT “token”                           | typographic quotes
          a 60 TXT "x\\073y"                         | Route 53 writes ';'
          a\\100b 60 A 192.0.2.1                     | Route 53 writes '@'
          a 60 CNAME \\052.b                         | Route 53 writes '*'
          $ORIGIN 0\\05726.example.com.              | Route 53 writes '/'
          a 60 CNAME b.@                             | only by itself
          """)
  void refusesLossyRecordByDefault(String text, String expectedCause) {
    assertThatThrownBy(() -> parseFile("z 60 A 192.0.2.9~" + text, 4096))
        .hasMessageStartingWith("Zone file line 2: ")
        .hasMessageContainingAll(expectedCause, "?allow_lossy=true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a 60 MX 1 mx.internal1",
        "a 60 MX 1 mx.example.com. ; a comment",
        "a 60 TXT \"one two\" \"\\195\\169\\032\\\\052\" ; a comment",
        "a 60 TXT mx.example.com",
        "a 60 TXT \"one\";a comment",
        "a 60 HTTPS 1 . alpn=h2;a comment",
        "\\065\\046b 60 A 192.0.2.1",
        "a 60 CAA 0 issue example.com",
        "a 60 TXT \"cf-proxied:true\"",
        "a\\@b 60 A 192.0.2.1 ; cf_tags=cf-proxied:false",
        "$ORIGIN .~a.example.com 60 CNAME b.example.com"
      })
  void acceptsUnambiguousRecordsWithoutWarning(String text) throws Exception {
    assertThat(parseFile(text, 4096).report().getWarnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ;;~;; Domain: example.com.~;; Exported: 2020~z 1 A 192.0.2.1        | 300
          z 1 A 192.0.2.1 ; cf_tags=cf-proxied:false                          | 300
          @ SOA a b 1 2 3 4 900~a 0 A 192.0.2.1~b 7 A 192.0.2.1~z A 192.0.2.1 | 900
          @ 60 SOA a b 1 2 3 4 900~a 7 A 192.0.2.1~z A 192.0.2.1              | 7
          @ SOA a b 1 2 3 4 900~$TTL 30~a 7 A 192.0.2.1~z A 192.0.2.1         | 30
          """)
  void resolvesTtl(String text, int expectedTtl) throws Exception {
    for (int chunkBytes : new int[] {1, 20, 4096}) {
      assertThat(parseFile(text, chunkBytes).formatRecords().getLast())
          .isEqualTo("z %d A 192.0.2.1", expectedTtl);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a 60 TXT one ; a comment",
        "a 60 TXT one two",
        "a 60 CNAME db.dev",
        "@ 60 SOA ns.example.com admin@example.com 1 2 3 4 5",
        "@ 60 A 192.0.2.1~ NS ns.example.com",
        "a 60 A 192.0.2.1~other.test. 60 A 192.0.2.1 ; cf_tags=cf-proxied:true"
      })
  void onlyWarnsIfTheRecordMayBeIntendedOrIsNotStored(String text) throws Exception {
    for (int chunkBytes : new int[] {1, 4096}) {
      assertThat(parseFile(text, chunkBytes).report().getWarnings()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a_60 A 192.0.2.1",
        "a 60 IN_A 192.0.2.1",
        "a 60 TXT \"x\"_\"y\"",
        "a 60 TXT _\"x\""
      })
  void refusesNoBreakSpaceOutsideQuotes(String text) throws Exception {
    assertThatThrownBy(() -> parseFile(text.replace('_', (char) 0xa0), 4096))
        .hasMessageStartingWith("Zone file line 1: a no-break space");
    assertThat(parseFile("a 60 TXT \"x_y\"".replace('_', (char) 0xa0), 4096).report().getWarnings())
        .isEmpty();
  }

  @Test
  void readsTheOctalWildcardOfRoute53() throws Exception {
    assertThat(
            parseFile("\\052.example.com. 60 A 192.0.2.1~\\052 60 TXT \"x\"", 4096).formatRecords())
        .containsExactly("* 60 A 192.0.2.1", "* 60 TXT \"x\"");
  }

  @Test
  void splitsLongStringOnlyInACloudflareExport() throws Exception {
    String record = "a 60 TXT \"" + "x".repeat(256) + "\"";

    assertThat(
            parseFile(";; Domain: example.com.~;; Exported: 2020~" + record, 4096).formatRecords())
        .containsExactly("a 60 TXT \"" + "x".repeat(255) + "\" \"x\"");
    assertThatThrownBy(() -> parseFile(record, 4096)).hasMessageContaining("255");
  }

  @Test
  void frequentWarningHidesNoOtherCause() throws Exception {
    ImportReport report = parseFile("a 1 A 192.0.2.1~".repeat(150) + "b 1 TXT x y", 4096).report();

    assertThat(report.getWarningCount()).isEqualTo(152);
    assertThat(report.getWarnings()).hasSize(ImportReport.MAX_WARNING_COUNT + 1);
    assertThat(report.getWarnings().getLast().message()).contains("unquoted spaces");
  }

  @Test
  void namesTheLineOfAnApexCnameBeforeUnstoredTypes() {
    assertThatThrownBy(() -> parseFile("@ 60 SOA a b 1 2 3 4 5~@ CNAME x.~@ NS a", 4096))
        .hasMessageStartingWith("Zone file line 2: ");
  }
}

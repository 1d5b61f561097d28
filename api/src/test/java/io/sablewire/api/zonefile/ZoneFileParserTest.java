package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.http.ApiException;
import io.sablewire.core.model.DnsName;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneFileParserTest {
  private static final String SAMPLE =
      """
      @ IN SOA ns1 first\\.last ( 1 2h 3m ; serial, refresh, retry (
          4w 50 )
        NS ns1
        MX 10 @

      www 1h30m IN A 192.0.2.1
      ; a comment with a "quote
          IN 60 AAAA 2001:db8::1
          TXT "a;b(" "é"
      $ORIGIN sub
      $ttl 7
      *  cname  WWW.example.com.
      @ 9 SVCB 1 x alpn="h2,h3"
        TYPE999 \\# 1 ff
      $GENERATE 9-11/2 h${1,3,x} MX "$ mx$$"
      a\\.b.Example.COM. A 192.0.2.2
      other.test. A 192.0.2.3
      """;

  private static final List<String> SAMPLE_RECORDS =
      List.of(
          "@ 50 MX 10 example.com.",
          "a\\.b 7 A 192.0.2.2",
          "sub 9 SVCB 1 x.sub.example.com. alpn=h2,h3",
          "sub 7 TYPE999 \\# 1 FF",
          "*.sub 7 CNAME www.example.com.",
          "h00a.sub 7 MX 9 mx\\$.sub.example.com.",
          "h00c.sub 7 MX 11 mx\\$.sub.example.com.",
          "www 5400 A 192.0.2.1",
          "www 50 TXT \"a;b(\" \"\\195\\169\"",
          "www 60 AAAA 2001:db8::1");

  @Test
  void resultDoesNotDependOnChunkSizeOrLineEndings() throws Exception {
    List<String> variants =
        List.of(
            SAMPLE,
            "\uFEFF" + SAMPLE.replace("\n", "\r\n"),
            SAMPLE.replace("\n", "\r"),
            SAMPLE.replace("  ", "\t").replace("\n", " \n").strip());
    for (String text : variants) {
      for (int chunkBytes = 1; chunkBytes < 500; chunkBytes += 1 + chunkBytes / 8) {
        ParsedZone zone = ParsedZone.parse("example.com", text.getBytes(UTF_8), chunkBytes);
        assertThat(zone.formatRecords()).as("chunkBytes=%d", chunkBytes).isEqualTo(SAMPLE_RECORDS);
        assertThat(zone.report().getSkippedRecords())
            .extracting(record -> record.line() + " " + record.type())
            .containsExactly("3 NS", "1 SOA");
        assertThat(zone.report().getWarnings())
            .containsExactly(
                new ImportReport.Warning(
                    17, "other.test. is outside the zone example.com. and was ignored"));
      }
    }
  }

  /** The expected records are those of BIND 9.18. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TXT "\\"v=spf1 ip4:192.0.2.$ -all\\"" | TXT "v=spf1 ip4:192.0.2.1 -all"
          TXT "\\"a;$\\" \\"b\\\\c\\""          | TXT "a;1" "b\\\\c"
          TXT "a $"                             | TXT "a" "1"
          TXT "a\\032$"                         | TXT "a 1"
          CAA "0 issue \\"ca$.example\\""       | CAA 0 issue "ca1.example"
          """)
  void generateRemovesOneLevelOfQuotes(String template, String expected) throws Exception {
    assertThat(ParsedZone.parse("$GENERATE 1-1 h$ 60 " + template).formatRecords())
        .containsExactly("h1 60 " + expected);
  }

  @Test
  void generateRefusesACommentWithinQuotes() {
    assertThatThrownBy(() -> ParsedZone.parse("$GENERATE 1-1 h$ 60 TXT \"v=DMARC1; p=reject\""))
        .hasMessageContaining("starts a comment");
  }

  @Test
  void importsTheApexAsSettings() throws Exception {
    ImportReport report =
        ParsedZone.parse("example.com", SAMPLE.getBytes(UTF_8), 99, true).report();
    assertThat(report.getSkippedRecords()).isEmpty();
    assertThat(report.getSettings().toString())
        .isEqualTo(
            """
            {"ns_ttl":50,"nameservers":["ns1.example.com."],"soa_ttl":50,\
            "soa_mname":"ns1.example.com.","soa_rname":"first\\\\.last.example.com.",\
            "soa_serial":1,"soa_refresh":7200,"soa_retry":180,"soa_expire":2419200,"soa_minimum":50}""");
  }

  @Test
  void mergesDuplicatesAndWarnsAboutDoubtfulRecords() throws Exception {
    ParsedZone zone =
        ParsedZone.parse(
            """
            a 60 A 192.0.2.2
            b.example.com 60 A 192.0.2.1
            A 30 A 192.0.2.1
            a 60 A 192.0.2.2
            $GENERATE 26-26 ${0,7,n} 2 PTR x.
            """);
    assertThat(zone.formatRecords())
        .containsExactly(
            "a.1.0.0 2 PTR x.",
            "a 30 A 192.0.2.1",
            "a 30 A 192.0.2.2",
            "b.example.com 60 A 192.0.2.1");
    assertThat(zone.recordCount()).isEqualTo(4);
    assertThat(zone.report().getWarnings())
        .extracting(ImportReport.Warning::line)
        .containsExactly(2L, 3L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a 1 A 192.0.2.1~~b 1 A 192.0.2~c 1 A x         | 3 | expected an IPv4 address
          a 1 A 192.0.2.1~z 1 TXT x~a 1 CNAME b          | 3 | cannot coexist
          a 1 CNAME b~a 1 CNAME c                        | 2 | only one record
          @ 1 CNAME b~@ 1 NS ns                          | 1 | cannot coexist
          ~$INCLUDE other.zone~a 1 A 192.0.2.1           | 2 | $INCLUDE is not allowed
          $FOO 1~~~~                                     | 1 | Unknown directive
          $TTL 1 2                                       | 1 | one argument
          a A 192.0.2.1                                  | 1 | has no TTL
          a 2147483648 A 192.0.2.1                       | 1 | Invalid TTL
          a -1 A 192.0.2.1                               | 1 | Invalid TTL
          a 1 CH A 192.0.2.1                             | 1 | only IN
          a 1 IN                                         | 1 | has no type
          ~ 1 A 192.0.2.1~b 1 A x                        | 2 | no owner name
          a 1 TXT x~ www 1 A 192.0.2.1                   | 2 | must not be indented
          bücher 1 A 192.0.2.1                           | 1 | xn--
          "a" 1 A 192.0.2.1                              | 1 | cannot be quoted
          a..b 1 A 192.0.2.1                             | 1 | empty label
          a 1 TXT x~b 1 TXT "open~c 1 TXT x~             | 2 | not closed
          a 1 TXT x~b 1 TXT ( x~c 1 TXT x~               | 2 | no matching ')'
          a 1 TXT x )                                    | 1 | no matching '('
          a 1 ANY x                                      | 1 | meta type
          other. 1 SOA a b 1 1 1 1 1                     | 1 | the zone is example.com.
          @ 1 SOA a b 1 1 1 1 1~@ 1 SOA a b 2 1 1 1 1    | 2 | another SOA record, on line 1
          ~a.other. 1 A 192.0.2.1                        | 2 | outside the zone
          $GENERATE 2-1 a$ 1 A 192.0.2.$                 | 1 | start <= stop
          $GENERATE 1-999999999 a$ 1 TXT x               | 1 | at most 10000000
          $GENERATE 1-9999 a 1 TXT $                     | 1 | too large
          """)
  void namesTheLineAndCauseOfTheFirstError(String text, int line, String cause) {
    for (int chunkBytes : new int[] {1, 7, 4096}) {
      byte[] bytes = text.replace('~', '\n').getBytes(UTF_8);
      assertThatThrownBy(() -> ParsedZone.parse("example.com", bytes, chunkBytes))
          .isInstanceOf(ZoneFileException.class)
          .hasMessageStartingWith("Zone file line " + line + ": ")
          .hasMessageContaining(cause);
    }
  }

  @Test
  void clearsAZoneOnlyOnPurpose() throws Exception {
    assertThatThrownBy(() -> ParsedZone.parse("")).hasMessageContaining("the file is empty");
    assertThatThrownBy(() -> ParsedZone.parse("\uFEFF\r\n"))
        .hasMessageContaining("the file is empty");
    assertThat(ParsedZone.parse("; no records").names()).isEmpty();
  }

  @Test
  void refusesUtf16AndEndlessEntries() {
    assertThatThrownBy(() -> ParsedZone.parse("example.com", SAMPLE.getBytes(UTF_16), 99))
        .hasMessageContaining("line 1: the file is UTF-16");
    byte[] endless = ("\n\na 1 TXT (" + "x\n".repeat(1 << 20)).getBytes(UTF_8);
    assertThatThrownBy(() -> ParsedZone.parse("example.com", endless, 1 << 18))
        .hasMessageContaining("line 3: the entry exceeds");
  }

  @Test
  void boundsAndReleasesSortSpace(@TempDir Path directory) throws Exception {
    DnsName domain = DnsName.parse("example.com");
    byte[] text = "$GENERATE 1-5000 a$ 1 TXT $".getBytes(UTF_8);
    ImportReport report = new ImportReport(domain, false);
    SpillSpace space = new SpillSpace(directory, 100_000);
    List<SpillFile> files = new ArrayList<>();
    try (ZoneFileSorter sorter = new ZoneFileSorter(1, 99)) {
      for (int status : new int[] {413, 429}) {
        assertThatThrownBy(
                () -> {
                  for (int i = 0; i < 100; i++) {
                    if (i == 0 || status == 429) {
                      files.add(new SpillFile(space));
                    }
                    sorter.sortRecords(
                        domain, new ByteArrayInputStream(text), report, files.getLast());
                  }
                })
            .isInstanceOfSatisfying(
                ApiException.class, error -> assertThat(error.getStatus()).isEqualTo(status));
        assertThat(directory).isEmptyDirectory();
        while (!files.isEmpty()) {
          files.removeLast().close();
        }
        assertThat(space.getUsedBytes()).isZero();
      }
    }
  }

  /** A mutated file gives the same records or the same error, however it is cut into chunks. */
  @Test
  void mutatedFilesAreParsedConsistentlyAndRoundTrip() throws Exception {
    Random random = new Random(3);
    byte[] alphabet = " \t\n\r\"\\();$@.*#019azAZ-{}\0é".getBytes(UTF_8);
    int acceptedCount = 0;
    for (int i = 0; i < 1_000; i++) {
      byte[] text = SAMPLE.getBytes(UTF_8);
      for (int j = random.nextInt(3); j >= 0; j--) {
        text[random.nextInt(text.length)] = alphabet[random.nextInt(alphabet.length)];
      }
      Object whole = parseOrDescribeError(text, 4096);
      assertThat(parseOrDescribeError(text, 1 + random.nextInt(150)))
          .as(new String(text, UTF_8))
          .isEqualTo(whole);
      if (whole instanceof List<?>) {
        acceptedCount++;
        List<String> lines = ParsedZone.parse("example.com", text, 4096).formatRecords();
        assertThat(ParsedZone.parse(String.join("\n", lines)).formatRecords()).isEqualTo(lines);
      }
    }
    assertThat(acceptedCount).isBetween(100, 900);
  }

  private static Object parseOrDescribeError(byte[] text, int chunkBytes) throws Exception {
    try {
      return ParsedZone.parse("example.com", text, chunkBytes).formatRecords();
    } catch (ZoneFileException e) {
      return e.getMessage();
    }
  }
}

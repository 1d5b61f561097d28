package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Zone files from other projects, with the record counts that dnspython gives. */
class PublicZoneFilesTest {
  private static final Path DIRECTORY = Path.of("../../shared/testdata/zonefiles");

  @BeforeEach
  void requireTestData() {
    assumeTrue(Files.isDirectory(DIRECTORY), DIRECTORY + " is absent");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          dnscontrol/example.org.zone,                example.org, 349
          dnscontrol/example.org.zone.zone,           example.org, 349
          dnscontrol/simple.com.zone,                 simple.com,  19
          dnspython/example,                          example,     167
          cli53/alias.txt,                            example.com, 2
          cli53/basic.txt,                            example.com, 17
          cli53/big.txt,                              example.com, 109
          cli53/replace1.txt,                         example.com, 14
          cli53/uppercase.txt,                        example.com, 10
          cli53/wildcard.txt,                         example.com, 1
          cpanel/example.db,                          example.com, 16
          octodns-bind/unit.tests.tst,                unit.tests,  37
          dnsjava/zonefileEx1,                        example.com, 8
          cloudflare-templates/apple-icloud-mail.txt, example.com, 5
          cloudflare-templates/aws-s3.txt,            example.com, 1
          cloudflare-templates/backblaze-b2.txt,      example.com, 1
          cloudflare-templates/improvmx.txt,          example.com, 3
          cloudflare-templates/medium.txt,            example.com, 13
          cloudflare-templates/office-365.txt,        example.com, 11
          cloudflare-templates/shopify.txt,           example.com, 2
          cloudflare-templates/sparkpost.txt,         example.com, 4
          cloudflare-templates/yandex-mail.txt,       example.com, 4
          """)
  void importsEveryRecordAndRoundTrips(String file, String origin, long expected) throws Exception {
    ParsedZone zone = parseFile(file, origin);
    assertThat(zone.recordCount()).isEqualTo(expected);
    byte[] formatted = String.join("\n", zone.formatRecords()).getBytes(UTF_8);
    assertThat(ParsedZone.parse(origin, formatted, 4096).names()).isEqualTo(zone.names());
  }

  @ParameterizedTest
  @CsvSource({
    "dnscontrol/simple.com.zone, dnscontrol/simple.com.zone.zone, simple.com",
    "dnspython/example, dnspython/example2.good, example"
  })
  void equalsTheSourceProjectsOutput(String file, String expected, String origin) throws Exception {
    assertThat(parseFile(file, origin).formatRecords())
        .containsExactlyElementsOf(parseFile(expected, origin).formatRecords());
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          cli53/weighted.txt,                         1,  routing policy
          cloudflare-templates/clickfunnels.txt,      12, a CNAME cannot coexist
          cloudflare-templates/google-app-engine.txt, 11, a CNAME cannot coexist
          cloudflare-templates/wordpress.txt,         9, a CNAME cannot coexist
          """)
  void namesTheLineAndCause(String file, int line, String cause) {
    assertThatThrownBy(() -> parseFile(file, "example.com"))
        .hasMessageStartingWith("Zone file line " + line + ": ")
        .hasMessageContaining(cause);
  }

  private static ParsedZone parseFile(String file, String origin) throws Exception {
    return ParsedZone.parse(origin, Files.readAllBytes(DIRECTORY.resolve(file)), 1_000);
  }
}

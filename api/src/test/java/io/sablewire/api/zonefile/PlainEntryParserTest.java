package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.zonefile.ChunkParser.Inherited;
import io.sablewire.api.zonefile.ChunkReader.Chunk;
import io.sablewire.core.model.DnsName;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlainEntryParserTest {
  private static final String LONG_NAME = ("a".repeat(63) + ".").repeat(3);
  private static final List<String> DOMAINS = List.of("example.com", "com", ".");
  private static final List<String> ORIGINS =
      List.of("example.com", "Sub.example.com", "com", "org", ".", "\\000.example.com");
  private static final List<String> NAMES =
      List.of(
          "www",
          "*.A_b",
          "IN",
          "7",
          "com",
          "example",
          "example.com",
          "a.example.com",
          "a.Example.COM.",
          "example.com.",
          "a.net",
          "a.net.",
          "a".repeat(63),
          LONG_NAME + "b".repeat(49),
          LONG_NAME + "b".repeat(49) + ".example.com.",
          LONG_NAME + "b".repeat(61) + ".");
  private static final List<String> PREFIXES =
      List.of("", "60 ", "0\tIN ", "in ", "1 ", "IN 60 ", "999999999 ", "2147483648 ", "1h ");
  private static final List<String> DATA =
      List.of(
          "A 192.0.2.255",
          "a 0.10.100.1",
          "AAAA 2001:DB8::1",
          "AAAA 1:2:3:4:5:6:7:abcd",
          "AAAA 1:2:3:4:5:6::8",
          "AAAA 0::ffff:c000:0201",
          "NS %s",
          "cname %s",
          "PTR %s",
          "MX 65535 %s",
          "SRV 0 5 5060 %s",
          "TXT \"v=spf1 (a); @ -all\"",
          "TXT \"\"",
          "TXT \"" + "x".repeat(255) + "\"");
  private static final String INSERTED = "a0 \t.:;\"\\@$(9-/\u00a0\u00e1\0";

  /** A comment makes the plain parser decline an entry, and changes nothing else. */
  @Test
  void acceptedEntryEqualsThatOfTheGeneralParserAndHasNoWarning() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int i = 0; i < 300_000; i++) {
      DnsName domain = DnsName.parse(pickText(random, DOMAINS));
      Directives directives =
          new Directives(DnsName.parse(pickText(random, ORIGINS)).toName(), random.nextInt(-1, 5));
      String entry = generateEntry(random);
      byte[] text = entry.getBytes(ISO_8859_1);
      RunBuffer actual = new RunBuffer(1024);
      PlainEntryParser parser = new PlainEntryParser(text, text.length, domain, actual);
      parser.setDirectives(directives);
      if (parser.parseEntry(0, 1) == PlainEntryParser.DECLINED) {
        assertThat(actual.getRecordCount()).isZero();
        continue;
      }
      acceptedCount++;
      byte[] commented = (entry + " ;").getBytes(ISO_8859_1);
      Chunk chunk = new Chunk(commented, commented.length, 1, directives);
      RunBuffer expected = new RunBuffer(1024);
      ImportReport report = new ImportReport(domain, false);
      Inherited inherited =
          new ChunkParser(domain, chunk, () -> Inherited.NONE, report, expected)
              .parseChunk(() -> {});
      assertThat(report.getWarnings()).as(entry).isEmpty();
      assertThat(actual.getRecord(0)).as(entry).isEqualByComparingTo(expected.getRecord(0));
      assertThat(parser.takeLastOwner()).as(entry).isEqualTo(inherited.owner());
    }
    assertThat(acceptedCount).isGreaterThan(20_000);
  }

  @Test
  void bothParsersInheritFromEachOther() throws Exception {
    String text =
        """
        a 70 A 192.0.2.1\r
         TXT plain
         AAAA 1::1
        b 80 A 192.0.2.2 ; general
         90 TXT "b"
        $ORIGIN sub
        c 100 NS ns\r\t110 NS ns2
        d MX 1 .
        """;
    assertThat(ParsedZone.parse(text).formatRecords())
        .containsExactly(
            "a 70 A 192.0.2.1",
            "a 70 TXT \"plain\"",
            "a 70 AAAA 1::1",
            "b 80 A 192.0.2.2",
            "b 90 TXT \"b\"",
            "c.sub 100 NS ns.sub.example.com.",
            "c.sub 100 NS ns2.sub.example.com.",
            "d.sub 110 MX 1 .");
  }

  /** Covers what entries inherit, the line numbers, the line breaks and the ends of chunks. */
  @Test
  void fileEqualsThatOfTheGeneralParser() throws Exception {
    List<String> owners =
        List.of("", "", "a", "B.c", "*", "@", "\\097", "d.example.com.", "e.net.");
    List<String> otherLines =
        List.of("", " ", "$TTL 70", "$TTL 1", "$ORIGIN Sub.example.com.", "$ORIGIN example.com.");
    Random random = new Random(2);
    int validCount = 0;
    for (int i = 0; i < 3_000; i++) {
      List<String> lines = new ArrayList<>(List.of("first 50 A 192.0.2.1"));
      for (int count = random.nextInt(10); count > 0; count--) {
        lines.add(
            switch (random.nextInt(20)) {
              case 0 -> generateEntry(random).replaceAll("[\"\\\\(;]", "");
              case 1, 2, 3, 4 -> pickText(random, otherLines);
              default ->
                  "%s\t%s%s"
                      .formatted(
                          pickText(random, owners),
                          pickText(random, PREFIXES).replace("2147483648", "2147483647"),
                          pickText(random, DATA).replace("%s", pickText(random, NAMES)));
            });
      }
      String lineBreak = pickText(random, List.of("\n", "\r\n", "\r"));
      String expected = describeResult(String.join(" ;\n", lines) + " ;", 1 << 16);
      String text = String.join(lineBreak, lines) + (random.nextBoolean() ? lineBreak : "");
      assertThat(describeResult(text, random.nextInt(16, 400))).as(text).isEqualTo(expected);
      validCount += expected.startsWith("[") ? 1 : 0;
    }
    assertThat(validCount).isGreaterThan(1_000);
  }

  private static String describeResult(String text, int chunkBytes) throws Exception {
    try {
      ParsedZone zone = ParsedZone.parse("example.com", text.getBytes(ISO_8859_1), chunkBytes);
      return zone.formatRecords()
          + " "
          + zone.report().getWarnings().stream()
              .filter(warning -> !warning.message().contains("is a comment"))
              .toList();
    } catch (ZoneFileException e) {
      return e.toString();
    }
  }

  private static String generateEntry(Random random) {
    StringBuilder entry =
        new StringBuilder(pickText(random, NAMES))
            .append(' ')
            .append(pickText(random, PREFIXES))
            .append(pickText(random, DATA).replace("%s", pickText(random, NAMES)));
    for (int i = random.nextInt(3); i > 0; i--) {
      int index = random.nextInt(entry.length());
      if (random.nextBoolean()) {
        entry.deleteCharAt(index);
      } else {
        entry.insert(index + 1, INSERTED.charAt(random.nextInt(INSERTED.length())));
      }
    }
    return entry.toString();
  }

  private static String pickText(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

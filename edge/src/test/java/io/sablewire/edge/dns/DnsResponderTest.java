package io.sablewire.edge.dns;

import static io.sablewire.edge.dns.AnswerCase.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.GenericEDNSOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Covers the message layer: validation, EDNS, truncation and compression. */
class DnsResponderTest {
  private final ResponderFixture fixture = new ResponderFixture();

  @BeforeEach
  void addZone() throws IOException {
    StringBuilder zone =
        new StringBuilder(
            """
            @ 5 A 192.0.2.1
            @ 5 MX 10 mail
            *.wild 5 CNAME a.old
            old 5 DNAME z.
            """);
    appendRecords(zone, "a30 5 A 10.0.%1$d.%2$d", 30);
    appendRecords(zone, "a31 5 A 10.0.%1$d.%2$d", 31);
    appendRecords(zone, "a100 5 A 10.0.%1$d.%2$d", 100);
    appendRecords(zone, "huge 5 A 10.0.%1$d.%2$d", 4062);
    appendRecords(zone, "many 5 MX 1 m%1$d.n%2$d.mail", 2000);
    appendRecords(zone, "cut 5 NS n%2$d.cut\nn%2$d.cut 5 AAAA 2001:db8::1", 13);
    appendRecords(zone, "sibling 5 NS n%2$d.cut", 13);
    appendRecords(zone, "c%2$d 5 CNAME c%3$d", 30);
    fixture.addZone("z", "{}", zone + "c30 5 CNAME huge");
  }

  private static void appendRecords(StringBuilder zone, String format, int count) {
    for (int index = 0; index < count; index++) {
      zone.append(format.formatted(index >> 8, index & 0xff, index + 1)).append('\n');
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"A 192.0.2.", "AAAA 2001:db8::"})
  void rotatesAddresses(String prefix) throws IOException {
    StringBuilder zone = new StringBuilder();
    appendRecords(zone, "@ 5 " + prefix + "%3$d", 4);
    fixture.addZone("pool", "{}", zone.toString());
    Set<String> orders = new HashSet<>();
    for (int i = 0; i < 200; i++) {
      Message response = fixture.sendQuery("pool.", prefix.startsWith("AAAA") ? Type.AAAA : Type.A);
      orders.add(
          response.getSection(Section.ANSWER).stream()
              .map(record -> record.rdataToString().replaceFirst(".*[.:]", ""))
              .collect(Collectors.joining()));
    }
    assertThat(orders).containsExactlyInAnyOrder("1234", "2341", "3412", "4123");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersFromAHeldZoneOnlyIfItsKeysAreOfOneVersion(boolean isComplete) throws IOException {
    // An earlier release set all three flags of a zone that it was rewriting, as this one has.
    BuildRecord build = new BuildRecord(1, 2, ScopeKind.FULL, "", 0, 2, 0, 0, 0);
    ZoneState held = ZoneState.createDefault(1).withSync(new ZoneSync.Held(0, build, isComplete));
    fixture.store.state =
        new DomainState(
            DnsName.parse("z"),
            new DomainVersion(2, 2),
            2,
            2,
            EdgeKeys.FORMAT_VERSION,
            List.of(1L),
            List.of(held),
            null,
            null,
            1);
    for (String name : List.of("z.", "absent.z.")) {
      assertThat(fixture.sendQuery(name, Type.A).getRcode() != Rcode.SERVFAIL)
          .isEqualTo(isComplete);
    }
  }

  private static Message createEdnsQuery(String name, int type, OPTRecord opt) {
    Message query = createQuery(name, type);
    query.addRecord(opt, Section.ADDITIONAL);
    return query;
  }

  @Test
  void answersAQueryWithASlowReadOnAnotherThread() throws IOException {
    fixture.store.hasSlowReads = true;

    assertThat(fixture.sendQuery("absent.z.", Type.A).getRcode()).isEqualTo(Rcode.NXDOMAIN);
  }

  // Question: 017a0000010001 is "z. A IN". OPT: 00002904d000000000 and RDLENGTH.
  @ParameterizedTest
  @CsvSource({
    "valid, 0000 0001 0000 0000 0000 017a0000010001, NOERROR",
    "no question, 0000 0000 0000 0000 0000, FORMERR",
    "two questions, 0000 0002 0000 0000 0000 017a0000010001 017a0000010001, FORMERR",
    "short question, 0000 0001 0000 0000 0000 017a000001, FORMERR",
    "pointer loop, 0000 0001 0000 0000 0000 c00c00010001, FORMERR",
    "reserved label, 0000 0001 0000 0000 0000 417a0000010001, FORMERR",
    "trailing byte, 0000 0001 0000 0000 0000 017a0000010001 00, FORMERR",
    "missing records, 0000 0001 ffff ffff ffff 017a0000010001, FORMERR",
    "two OPT, 0000 0001 0000 0000 0002 017a0000010001 00002904d0000000000000 00002904d0000000000000, FORMERR",
    "OPT as answer, 0000 0001 0001 0000 0000 017a0000010001 00002904d0000000000000, FORMERR",
    "OPT owner, 0000 0001 0000 0000 0001 017a0000010001 c00c002904d0000000000000, FORMERR",
    "short option, 0000 0001 0000 0000 0001 017a0000010001 00002904d0000000000004 000a0008, FORMERR",
    "EDNS version 1, 0000 0001 0000 0000 0001 017a0000010001 00002904d0000100000000, BADVERS",
    "UPDATE, 2800 0001 0000 0000 0000 017a0000060001, NOTIMP",
    "class CH, 0000 0001 0000 0000 0000 017a0000100003, REFUSED",
    "AXFR, 0000 0001 0000 0000 0000 017a0000fc0001, REFUSED",
  })
  void validatesRequest(String description, String hexAfterId, String rcode) throws IOException {
    byte[] request = HexFormat.of().parseHex("beef" + hexAfterId.replace(" ", ""));
    Message response = new Message(fixture.exchangeBytes(request, false));
    assertThat(Rcode.string(response.getRcode())).as(description).isEqualTo(rcode);
    assertThat(response.getHeader().getID()).isEqualTo(0xbeef);
  }

  @ParameterizedTest
  @CsvSource({"126, NXDOMAIN", "127, FORMERR"})
  void limitsNameTo255Bytes(int labelCount, String rcode) throws IOException {
    String hex = "000000000001000000000000" + "0161".repeat(labelCount) + "017a0000010001";
    Message response = new Message(fixture.exchangeBytes(HexFormat.of().parseHex(hex), false));
    assertThat(Rcode.string(response.getRcode())).isEqualTo(rcode);
  }

  @Test
  void repliesOnlyServfailUntilReady() throws IOException {
    fixture.store.isReady = false;
    for (String name : List.of("z.", "absent.z.", "other.")) {
      assertThat(fixture.sendQuery(name, Type.A).getRcode()).isEqualTo(Rcode.SERVFAIL);
      assertThat(fixture.sendQuery(name, Type.AXFR).getRcode()).isEqualTo(Rcode.SERVFAIL);
    }
  }

  @Test
  void copiesOnlyDefinedFlagsAndIgnoresUnknownOptions() throws IOException {
    Message query =
        createEdnsQuery(
            "z.",
            Type.A,
            new OPTRecord(4096, 0, 0, 0xffff, new GenericEDNSOption(100, new byte[3])));
    List.of(Flags.RD, Flags.CD, Flags.AD, Flags.RA, Flags.TC).forEach(query.getHeader()::setFlag);
    Message response = fixture.sendQuery(query, false);
    assertThat(response.getHeader().printFlags().trim()).isEqualTo("qr aa rd cd");
    assertThat(response.getOPT()).isEqualTo(new OPTRecord(1232, 0, 0, ExtendedFlags.DO));
    assertThat(fixture.sendQuery("z.", Type.A).getOPT()).isNull();
  }

  // 30 addresses take 503 bytes without OPT and 514 with it. A payload size of -1 means no EDNS.
  @ParameterizedTest
  @CsvSource({
    "a30.z., -1, false, 30", "a31.z., -1, false, 0", "a30.z., 513, false, 0",
        "a30.z., 514, false, 30",
    "z., 0, false, 1", "a100.z., 4096, false, 0", "a100.z., 512, true, 100",
        "huge.z., 512, true, 4062",
    "c30.z., -1, true, 4063", "c0.z., -1, true, 31",
  })
  void truncatesAtSizeLimit(String name, int payloadBytes, boolean isTcp, int answerCount)
      throws IOException {
    Message query =
        payloadBytes < 0
            ? createQuery(name, Type.A)
            : createEdnsQuery(name, Type.A, new OPTRecord(payloadBytes, 0, 0));
    Message response = fixture.sendQuery(query, isTcp);
    assertThat(response.getSection(Section.ANSWER)).hasSize(answerCount);
    assertThat(response.getHeader().getFlag(Flags.TC)).isEqualTo(answerCount == 0);
    assertThat(response.getOPT() == null).isEqualTo(payloadBytes < 0);
  }

  @Test
  void truncatesForInDomainGlueButNotForSiblingGlue() throws IOException {
    assertThat(fixture.sendQuery("cut.z.", Type.A).getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(
            fixture.sendQuery(createQuery("cut.z.", Type.A), true).getSection(Section.ADDITIONAL))
        .hasSize(13);
    Message sibling = fixture.sendQuery("sibling.z.", Type.A);
    assertThat(sibling.getHeader().getFlag(Flags.TC)).isFalse();
    assertThat(sibling.getSection(Section.AUTHORITY)).hasSize(13);
    assertThat(sibling.getSection(Section.ADDITIONAL)).hasSizeBetween(1, 12);
  }

  @Test
  void compressesNamesInMessageLongerThanPointerRange() throws IOException {
    StringBuilder expected = new StringBuilder();
    appendRecords(expected, "many.z. 5 MX 1 m%1$d.n%2$d.mail.z.", 2000);
    Message response = fixture.sendQuery(createQuery("many.z.", Type.MX), true);
    assertThat(new HashSet<>(ResponderFixture.formatSection(response, Section.ANSWER)))
        .isEqualTo(Set.copyOf(expected.toString().lines().toList()));
  }

  @Test
  @Timeout(120)
  void repliesWellFormedToMutatedQueries() throws IOException {
    Random random = new Random(1035);
    OPTRecord opt = new OPTRecord(1232, 0, 0, 0, new GenericEDNSOption(100, new byte[8]));
    List<Message> seeds =
        List.of(
            createQuery("z.", Type.MX),
            createQuery("a.b.wild.z.", Type.A),
            createEdnsQuery("a.cut.z.", Type.NS, opt),
            createEdnsQuery("a31.old.z.", Type.A, opt));
    seeds.forEach(seed -> seed.getHeader().setID(1));
    Set<Integer> rcodes = new HashSet<>();
    for (int iteration = 0; iteration < 200_000; iteration++) {
      byte[] request = mutateBytes(seeds.get(random.nextInt(seeds.size())).toWire(), random);
      String hex = HexFormat.of().formatHex(request);
      byte[] reply = fixture.exchangeBytes(request, false);
      boolean isQuery = request.length >= 12 && request[2] >= 0;
      assertThat(reply != null).as("reply to request=%s", hex).isEqualTo(isQuery);
      if (isQuery) {
        Message response = new Message(reply);
        assertThat(response.numBytes())
            .as("request=%s", hex)
            .isEqualTo(reply.length)
            .isLessThanOrEqualTo(response.getOPT() == null ? 512 : 1232);
        assertThat(response.getRcode()).as("request=%s", hex).isNotEqualTo(Rcode.SERVFAIL);
        assertThat(reply).startsWith(request[0], request[1]);
        rcodes.add(response.getRcode());
      }
    }
    assertThat(rcodes)
        .contains(
            Rcode.NOERROR,
            Rcode.FORMERR,
            Rcode.NXDOMAIN,
            Rcode.NOTIMP,
            Rcode.REFUSED,
            Rcode.BADVERS);
  }

  private static byte[] mutateBytes(byte[] seed, Random random) {
    byte[] bytes =
        random.nextInt(5) == 0 ? Arrays.copyOf(seed, 1 + random.nextInt(2 * seed.length)) : seed;
    int[] boundaryValues = {0, 1, 41, 63, 64, 0xc0, 0xff, '*'};
    for (int count = random.nextInt(20) == 0 ? bytes.length : random.nextInt(4);
        count > 0;
        count--) {
      int value =
          random.nextBoolean()
              ? random.nextInt()
              : boundaryValues[random.nextInt(boundaryValues.length)];
      bytes[random.nextInt(bytes.length)] = (byte) value;
    }
    return bytes;
  }
}

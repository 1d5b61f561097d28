package io.sablewire.edge.dns;

import static io.sablewire.edge.dns.ResponderFixture.formatSection;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.ZoneStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class QueryResolverTest {
  private static final String ZONE =
      """
      @ 50 SOA ns admin 1 2 3 4 40
      @ 60 NS ns
      ns 70 A 192.0.2.53
      www 300 A 192.0.2.1
      www 300 TXT "text"
      first 200 CNAME second
      second 30 CNAME www
      external 200 CNAME www.other.test.
      loop1 200 CNAME loop2
      loop2 200 CNAME loop1
      to-child 200 CNAME www.child
      to-cut 200 CNAME www.cut
      cut 80 NS ns.cut
      cut 80 DS 1 8 1 0123456789012345678901234567890123456789
      ns.cut 90 A 192.0.2.54
      *.wild 20 CNAME www
      a.*.empty 20 A 192.0.2.2
      old 10 DNAME z.test.
      grow 10 DNAME aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa.grow
      """;
  private static final String NEGATIVE_SOA = "z.test. 40 SOA ns.z.test. admin.z.test. 7 2 3 4 40";

  private final ResponderFixture fixture = new ResponderFixture();

  private List<String> querySection(String name, int type, int section) throws IOException {
    return formatSection(fixture.sendQuery(name, type), section);
  }

  private List<String> queryAnswer(String name, int type) throws IOException {
    return querySection(name, type, Section.ANSWER);
  }

  @ParameterizedTest
  @CsvSource({
    "www.z.test., MX, NOERROR, 0, true",
    "www.z.test., ANY, NOERROR, 1, false",
    "first.z.test., ANY, NOERROR, 1, false",
    "first.z.test., CNAME, NOERROR, 1, false",
    "first.z.test., A, NOERROR, 3, false",
    "first.z.test., AAAA, NOERROR, 2, true",
    "external.z.test., A, NOERROR, 1, false",
    "loop1.z.test., A, NOERROR, 2, false",
    "wild.z.test., ANY, NOERROR, 0, true",
    "wil.z.test., A, NXDOMAIN, 0, true",
    "a.b.wild.z.test., A, NOERROR, 2, false",
    "a.*.wild.z.test., A, NXDOMAIN, 0, true",
    "b.empty.z.test., A, NOERROR, 0, true",
    "old.z.test., A, NOERROR, 0, true",
    "www.old.z.test., CNAME, NOERROR, 2, false",
    "www.OLD.old.z.test., A, NOERROR, 4, false",
    "old.old.z.test., DNAME, NOERROR, 2, false",
    "a.grow.z.test., A, YXDOMAIN, 4, false",
    "cut.z.test., DS, NOERROR, 1, false",
    "z.test., DS, NOERROR, 0, true",
    "www\\000.z.test., A, NXDOMAIN, 0, true",
  })
  void answersQuestion(String name, String type, String rcode, int answerCount, boolean hasSoa)
      throws IOException {
    fixture.addZone("z.test", "{}", ZONE);
    Message response = fixture.sendQuery(name, Type.value(type));
    assertThat(Rcode.string(response.getRcode())).isEqualTo(rcode);
    assertThat(response.getHeader().getFlag(Flags.AA)).isTrue();
    assertThat(response.getSection(Section.ANSWER)).hasSize(answerCount);
    assertThat(formatSection(response, Section.AUTHORITY))
        .isEqualTo(hasSoa ? List.of(NEGATIVE_SOA) : List.of());
  }

  @Test
  void preservesQueryCaseInOwnerButNotInRdata() throws IOException {
    fixture.addZone("z.test", "{}", ZONE);
    Message response = fixture.sendQuery("SeCoNd.Z.tEsT.", Type.A);
    assertThat(response.getQuestion().getName()).hasToString("SeCoNd.Z.tEsT.");
    assertThat(formatSection(response, Section.ANSWER))
        .containsExactly("SeCoNd.Z.tEsT. 30 CNAME www.z.test.", "www.z.test. 300 A 192.0.2.1");
  }

  @Test
  void refersAfterAliasWithAuthoritativeFlag() throws IOException {
    fixture.addZone("z.test", "{}", ZONE);
    Message response = fixture.sendQuery("to-cut.z.test.", Type.A);
    assertThat(response.getHeader().getFlag(Flags.AA)).isTrue();
    assertThat(formatSection(response, Section.AUTHORITY))
        .containsExactly("cut.z.test. 80 NS ns.cut.z.test.");
    assertThat(fixture.sendQuery("ns.cut.z.test.", Type.DS).getHeader().getFlag(Flags.AA))
        .isFalse();
  }

  @Test
  void appliesMinTtlToAllButApexSoaAndNs() throws IOException {
    fixture.addZone("z.test", "{\"min_ttl\": 250}", ZONE);
    assertThat(queryAnswer("www.old.z.test.", Type.A))
        .containsExactly(
            "old.z.test. 250 DNAME z.test.",
            "www.old.z.test. 250 CNAME www.z.test.",
            "www.z.test. 300 A 192.0.2.1");
    assertThat(querySection("cut.z.test.", Type.A, Section.AUTHORITY))
        .containsExactly("cut.z.test. 250 NS ns.cut.z.test.");
    assertThat(querySection("cut.z.test.", Type.A, Section.ADDITIONAL))
        .containsExactly("ns.cut.z.test. 250 A 192.0.2.54");
    assertThat(queryAnswer("z.test.", Type.NS)).containsExactly("z.test. 60 NS ns.z.test.");
    assertThat(queryAnswer("z.test.", Type.SOA))
        .containsExactly("z.test. 50 SOA ns.z.test. admin.z.test. 7 2 3 4 40");
    assertThat(querySection("absent.z.test.", Type.A, Section.AUTHORITY))
        .containsExactly(NEGATIVE_SOA);
  }

  @Test
  void flattensOnlyChainsThatEndAtAddressesInZone() throws IOException {
    fixture.addZone("z.test", "{\"flatten_cnames\": true, \"min_ttl\": 25}", ZONE);
    fixture.addZone("other.test", "{}", "www 5 A 192.0.2.9");
    assertThat(queryAnswer("First.z.test.", Type.A))
        .containsExactly("First.z.test. 30 A 192.0.2.1");
    assertThat(queryAnswer("x.wild.z.test.", Type.A))
        .containsExactly("x.wild.z.test. 25 A 192.0.2.1");
    assertThat(queryAnswer("second.z.test.", Type.AAAA))
        .containsExactly("second.z.test. 30 CNAME www.z.test.");
    assertThat(queryAnswer("second.z.test.", Type.TXT)).hasSize(2);
    assertThat(queryAnswer("loop1.z.test.", Type.A)).hasSize(2);
    assertThat(queryAnswer("external.z.test.", Type.A))
        .containsExactly("external.z.test. 200 CNAME www.other.test.");
  }

  @Test
  void stopsLongChainAtAliasLimit() throws IOException {
    fixture.addZone(
        "z.test",
        "{}",
        IntStream.range(0, 100)
            .mapToObj(i -> "n%d 5 CNAME n%d\n".formatted(i, i + 1))
            .collect(Collectors.joining()));
    Message response = fixture.sendQuery(AnswerCase.createQuery("n0.z.test.", Type.A), true);
    assertThat(response.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(response.getSection(Section.ANSWER)).hasSize(QueryResolver.MAX_ALIAS_COUNT + 1);
  }

  @Test
  void selectsLongestDomainWithOwner() throws IOException {
    fixture.addZone("z.test", "{}", ZONE);
    fixture.addZone("cut.z.test", "{}", "www 5 A 192.0.2.9");
    fixture.store.addZone("www.z.test", ZoneStatus.PENDING, 1, "{}", "@ 5 A 192.0.2.66");
    fixture.store.addZone("ns.z.test", ZoneStatus.SUSPENDED, 1, "{}", "");
    assertThat(queryAnswer("www.cut.z.test.", Type.A))
        .containsExactly("www.cut.z.test. 5 A 192.0.2.9");
    assertThat(queryAnswer("cut.z.test.", Type.DS)).singleElement().asString().contains("80 DS");
    assertThat(queryAnswer("www.z.test.", Type.A)).containsExactly("www.z.test. 300 A 192.0.2.1");
    for (String name : List.of("ns.z.test.", "a.ns.z.test.", "test.", ".")) {
      Message response = fixture.sendQuery(name, Type.A);
      assertThat(response.getRcode()).isEqualTo(Rcode.REFUSED);
      assertThat(response.getHeader().getFlag(Flags.AA)).isFalse();
    }
  }

  @Test
  void stopsChainAtHostedChildZone() throws IOException {
    fixture.addZone("z.test", "{}", ZONE);
    assertThat(fixture.sendQuery("to-child.z.test.", Type.A).getRcode()).isEqualTo(Rcode.NXDOMAIN);
    fixture.addZone("child.z.test", "{}", "www 5 A 192.0.2.9");
    Message response = fixture.sendQuery("to-child.z.test.", Type.A);
    assertThat(response.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(response.getSection(Section.ANSWER)).hasSize(1);
  }

  @Test
  void servesRootZoneWithSerialModulo32Bits() throws IOException {
    fixture.store.addZone(".", ZoneStatus.ACTIVE, (3L << 31) + 5, "{}", ". 5 SOA a. b. 1 2 3 4 5");
    assertThat(querySection(".", Type.DS, Section.AUTHORITY))
        .containsExactly(". 5 SOA a. b. 2147483653 2 3 4 5");
  }

  @Test
  void repliesServfailWhenStoreReadFails() throws IOException {
    fixture.addZone("z.test", "{}", ZONE);
    fixture.store.keys.remove(EdgeKeys.getMetadataKey(1));
    assertThat(fixture.sendQuery("www.z.test.", Type.A).getRcode()).isEqualTo(Rcode.SERVFAIL);
  }

  @ParameterizedTest
  @CsvSource({
    "www 5 A 192.0.2.1, www.z.test., 4, 0",
    "www 5 A 192.0.2.1, absent.z.test., 5, 1",
    "a.b.c 5 A 192.0.2.1, a.b.c.z.test., 6, 0",
    "* 5 A 192.0.2.1, www.z.test., 5, 1",
    "cut 5 NS ns.other., www.cut.z.test., 5, 0",
  })
  void skipsReadsThatZoneTraitsExclude(String zone, String name, int getCount, int seekCount)
      throws IOException {
    fixture.addZone("z.test", "{}", zone);
    fixture.sendQuery(name, Type.A);
    assertThat(fixture.store.getCount).isEqualTo(getCount);
    assertThat(fixture.store.seekCount).isEqualTo(seekCount);
  }

  @Test
  void skipsAbsentAncestorsOfADeepName() throws IOException {
    String stored = "a.".repeat(80) + "b";
    fixture.addZone(
        "z.test", "{}", "* 5 A 192.0.2.1\ncut 5 NS ns.other.\n" + stored + " 5 A 192.0.2.2");
    assertThat(queryAnswer(stored + ".z.test.", Type.A))
        .singleElement()
        .asString()
        .endsWith("192.0.2.2");
    assertThat(fixture.store.seekCount).isOne();
    assertThat(queryAnswer("c.".repeat(100) + "z.test.", Type.A))
        .singleElement()
        .asString()
        .endsWith("192.0.2.1");
    assertThat(fixture.store.seekCount).isEqualTo(4);
  }

  @Test
  void findsACutAmongTheAncestorsOfADeepName() throws IOException {
    fixture.addZone(
        "z.test", "{}", "c.b.a 5 NS ns.other.\nf.e.d.c.b.a 5 A 192.0.2.1\na.a 5 A 192.0.2.2");
    assertThat(formatSection(fixture.sendQuery("f.e.d.c.b.a.z.test.", Type.A), Section.AUTHORITY))
        .containsExactly("c.b.a.z.test. 5 NS ns.other.");
  }

  @Test
  void answersDeepNamesAsIfEveryAncestorWereRead() throws IOException {
    Random random = new Random(1);
    List<String> records = List.of("A 192.0.2.1", "A 192.0.2.2", "NS ns.other.", "DNAME other.");
    Set<String> outcomes = new HashSet<>();
    for (int zoneIndex = 0; zoneIndex < 50; zoneIndex++) {
      String origin = "z" + zoneIndex + ".test.";
      Map<String, String> lines = new TreeMap<>();
      while (lines.size() < 30) {
        String name = createRandomName(random) + origin;
        String record = records.get(random.nextInt(records.size()));
        lines.put(name, name.startsWith("*") ? records.getFirst() : record);
      }
      fixture.addZone(origin, "{}", Joiner.on('\n').withKeyValueSeparator(" 5 ").join(lines));
      for (String owner : lines.keySet()) {
        String suffix = owner.substring(2 * random.nextInt(3));
        for (String name : List.of(owner, suffix, createRandomName(random) + suffix)) {
          Message query = AnswerCase.createQuery(name, Type.A);
          fixture.store.isLowerBoundExact = false;
          byte[] expected = fixture.exchangeBytes(query.toWire(), false);
          fixture.store.isLowerBoundExact = true;
          assertThat(fixture.exchangeBytes(query.toWire(), false)).as(name).isEqualTo(expected);
          Message response = new Message(expected);
          outcomes.add(
              response.getRcode()
                  + " "
                  + response.getHeader().getFlag(Flags.AA)
                  + " "
                  + response.getSection(Section.ANSWER).size());
        }
      }
    }
    // An address, a redirection, NODATA, NXDOMAIN and a referral.
    assertThat(outcomes)
        .containsExactlyInAnyOrder("0 true 1", "0 true 2", "0 true 0", "3 true 0", "0 false 0");
  }

  private static String createRandomName(Random random) {
    return random
        .ints(2 + random.nextInt(8), 0, 5)
        .mapToObj(index -> "aaab*".charAt(index) + ".")
        .collect(Collectors.joining());
  }
}

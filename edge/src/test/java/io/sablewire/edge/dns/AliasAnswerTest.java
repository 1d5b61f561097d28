package io.sablewire.edge.dns;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.edge.alias.TargetAnswer;
import io.sablewire.edge.alias.TargetKey;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class AliasAnswerTest {
  private final MemoryDnsStore store = new MemoryDnsStore();

  @BeforeEach
  void addZones() throws IOException {
    addZone(
        "a.",
        ZoneStatus.ACTIVE,
        "{}",
        """
        @ 300 ALIAS www.a.
        @ 300 MX 1 www
        www 100 A 192.0.2.1
        short 10 ALIAS www.a.
        *.wild 300 ALIAS www.b.
        cname 40 CNAME short
        chain 300 ALIAS cname.b.
        dname 300 ALIAS www.old.b.
        absent 300 ALIAS absent.b.
        no-address 300 ALIAS no-address.example.
        absent-behind-cname 300 ALIAS dangling.b.
        external 300 ALIAS cdn.example.
        leaving 300 ALIAS leaving.b.
        delegated 300 ALIAS x.sub.b.
        suspended 300 ALIAS www.suspended.
        failing 300 ALIAS failing.example.
        to-failing 300 CNAME failing
        loop 300 ALIAS loop.b.
        cname-loop 300 ALIAS cname-loop.b.
        *.self 300 ALIAS x.self.a.
        n17 300 A 192.0.2.17
        """
            + IntStream.range(0, 17)
                .mapToObj(index -> "n%d 300 ALIAS n%d.a.\n".formatted(index, index + 1))
                .collect(joining()));
    addZone(
        "b.",
        ZoneStatus.ACTIVE,
        "{}",
        """
        www 200 AAAA 2001:db8::2
        cname 7 CNAME short.a.
        dangling 3 CNAME absent
        old 200 DNAME a.
        leaving 20 CNAME cdn.example.
        sub 200 NS ns.example.
        loop 200 ALIAS loop.a.
        cname-loop 200 CNAME cname-loop
        """);
    addZone("suspended.", ZoneStatus.SUSPENDED, "{}", "www 60 A 192.0.2.9\n");
    addZone(
        "flat.",
        ZoneStatus.ACTIVE,
        "{\"min_ttl\":150,\"flatten_cnames\":true}",
        "@ 300 ALIAS www.a.\nwww 300 CNAME @\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.            | A       | NOERROR a. 100 192.0.2.1
          a.            | AAAA    | NOERROR
          a.            | MX      | NOERROR a. 300 1 www.a.
          short.a.      | A       | NOERROR short.a. 10 192.0.2.1
          short.a.      | ANY     | NOERROR short.a. 10 192.0.2.1
          short.a.      | CNAME   | NOERROR
          short.a.      | TYPE248 | NOERROR
          x.y.wild.a.   | AAAA    | NOERROR x.y.wild.a. 200 2001:db8::2
          cname.a.      | A       | NOERROR cname.a. 40 short.a. short.a. 10 192.0.2.1
          chain.a.      | A       | NOERROR chain.a. 7 192.0.2.1
          dname.a.      | A       | NOERROR dname.a. 100 192.0.2.1
          absent.a.     | A       | NOERROR
          external.a.   | A       | NOERROR external.a. 50 11.0.0.1
          leaving.a.    | A       | NOERROR leaving.a. 20 11.0.0.1
          delegated.a.  | A       | NOERROR delegated.a. 50 11.0.0.1
          suspended.a.  | A       | NOERROR suspended.a. 50 11.0.0.1
          failing.a.    | A       | SERVFAIL
          failing.a.    | TXT     | NOERROR
          to-failing.a. | A       | SERVFAIL
          loop.a.       | A       | SERVFAIL
          cname-loop.a. | A       | SERVFAIL
          y.self.a.     | A       | SERVFAIL
          n1.a.         | A       | NOERROR n1.a. 300 192.0.2.17
          n0.a.         | A       | SERVFAIL
          flat.         | A       | NOERROR flat. 150 192.0.2.1
          www.flat.     | A       | NOERROR www.flat. 150 192.0.2.1
          """)
  void answersWithTheAddressesOfTheTarget(String name, String type, String expected) {
    Query.Question question =
        new Query.Question(DnsName.parse(name).key().toWire(), Type.value(type), DClass.IN);
    Response response =
        QueryResolver.resolveQuestion(
            store, question, null, new AliasResolver(AliasAnswerTest::findExternalAnswer, true));
    String answers =
        response.entries.stream()
            .filter(entry -> entry.section() == Section.ANSWER)
            .map(
                entry ->
                    " %s %d %s"
                        .formatted(
                            WireName.fromWire(entry.owner()).name(),
                            entry.ttl(),
                            RdataCodec.format(
                                entry.rrset().type(), entry.rrset().rdata().getFirst())))
            .collect(joining());
    assertThat(Rcode.string(response.rcode) + answers).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"no-address.a., A, 4", "absent-behind-cname.a., A, 3", "short.a., AAAA, 10"})
  void deniesAddressesForTheLowestTtlOfTheChain(String name, String type, int expectedTtl) {
    Query.Question question =
        new Query.Question(DnsName.parse(name).key().toWire(), Type.value(type), DClass.IN);
    Response response =
        QueryResolver.resolveQuestion(
            store, question, null, new AliasResolver(AliasAnswerTest::findExternalAnswer, true));
    assertThat(response.entries).extracting(Response.Entry::ttl).containsExactly(expectedTtl);
  }

  private static TargetAnswer findExternalAnswer(TargetKey key, boolean mayWait) {
    if (key.target().toString().startsWith("no-address")) {
      return new TargetAnswer(TargetAnswer.State.OK, null, 4, null, null);
    }
    RRset addresses = new RRset(Type.A, 50, List.of(RdataCodec.parse(Type.A, "11.0.0.1")));
    return key.target().toString().startsWith("failing")
        ? TargetAnswer.createFailure("The resolver did not answer")
        : new TargetAnswer(TargetAnswer.State.OK, addresses, 0, null, null);
  }

  /** The store's parser needs an ALIAS in the RFC 3597 form. */
  private void addZone(String origin, ZoneStatus status, String settings, String text)
      throws IOException {
    String generic =
        Pattern.compile("ALIAS (\\S+)")
            .matcher(text)
            .replaceAll(
                match -> {
                  String hex = RdataCodec.parse(RecordTypes.ALIAS, match.group(1)).toHex();
                  return Matcher.quoteReplacement(
                      "TYPE%d \\# %d %s".formatted(RecordTypes.ALIAS, hex.length() / 2, hex));
                });
    store.addZone(origin, status, 1, settings, generic);
  }
}

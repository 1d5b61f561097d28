package io.sablewire.edge.alias;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class ResolverClientTest {
  private static final Record QUESTION =
      Record.newRecord(Name.fromConstantString("t."), Type.A, DClass.IN);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NOERROR  | T 50 A 11.0.0.1, other 5 A 11.0.0.2       | 00040b000001 | 50
          NOERROR  | u 50 A 11.0.0.1, t 20 CNAME u             | 00040b000001 | 20
          NOERROR  | t 0 A 11.0.0.1                            | 00040b000001 | 1
          NOERROR  | t 999999 A 11.0.0.1                       | 00040b000001 | 3600
          NOERROR ra | t 50 AAAA 2600::1                       | ''           | 5
          NOERROR aa | t 50 AAAA 2600::1                       | ''           | 5
          NXDOMAIN | t 50 CNAME u, . 900 SOA a b 1 1 1 1 9     | ''           | 9
          """)
  void takesTheAddressesAtTheEndOfTheChain(String header, String records, String hex, int ttl)
      throws Exception {
    Resolution resolution = parseReply(header, records);
    assertThat(resolution.encodedAddresses().toHex()).isEqualTo(hex);
    assertThat(resolution.ttl()).isEqualTo(ttl);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SERVFAIL | t 50 A 11.0.0.1            | SERVFAIL
          NOERROR  | t 50 CNAME u, u 50 CNAME t | loop
          NOERROR  | t 50 CNAME u               | did not recurse
          NOERROR aa | t 50 CNAME u             | did not recurse
          NOERROR ra | . 50 NS a                | did not recurse
          NOERROR  | t 50 AAAA 2600::1          | did not recurse
          NOERROR ra tc | t 50 A 11.0.0.1       | malformed
          """)
  void failsWithoutAnAnswerOrADenial(String header, String records, String error) {
    assertThatThrownBy(() -> parseReply(header, records))
        .isInstanceOf(LookupException.class)
        .hasMessageContaining(error);
  }

  @Test
  void failsOnAnEchoedQuery() {
    assertThatThrownBy(
            () -> ResolverClient.parseReply(QUESTION, Message.newQuery(QUESTION), Instant.EPOCH))
        .hasMessageContaining("malformed");
  }

  @Test
  void failsWithoutAConfiguredResolver() {
    TargetKey key = TargetCacheTest.createKey(1, "cdn", Type.A);
    assertThatThrownBy(() -> new ResolverClient(List.of()).resolveTarget(key))
        .hasMessageContaining("--alias-resolver");
  }

  private static Resolution parseReply(String header, String records)
      throws IOException, LookupException {
    Message reply = new Message();
    List<String> headerFields = List.of(header.split(" ", -1));
    reply.getHeader().setRcode(Rcode.value(headerFields.getFirst()));
    reply.getHeader().setFlag(Flags.QR);
    headerFields.stream().skip(1).forEach(flag -> reply.getHeader().setFlag(Flags.value(flag)));
    for (String text : records.split(", ", -1)) {
      String[] fields = text.split(" ", 4);
      int type = Type.value(fields[2]);
      reply.addRecord(
          Record.fromString(
              Name.fromString(fields[0], Name.root),
              type,
              DClass.IN,
              Long.parseLong(fields[1]),
              fields[3],
              Name.root),
          type == Type.SOA || type == Type.NS ? Section.AUTHORITY : Section.ANSWER);
    }
    return ResolverClient.parseReply(QUESTION, reply, Instant.EPOCH);
  }
}

package io.sablewire.edge.dns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.CookieOption;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.GenericEDNSOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.NSIDOption;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class ResponseSenderTest {
  private static final CookieOption CLIENT_COOKIE = new CookieOption(new byte[8]);

  private final ResponderFixture fixture = new ResponderFixture();

  @BeforeEach
  void addZone() throws IOException {
    fixture.addZone(
        "z.test",
        "{}",
        """
        @ 3600 SOA ns1.sablewire.example. hostmaster.sablewire.example. 1 7200 3600 1209600 300
        @ 3600 NS ns1.sablewire.example.
        www 60 A 192.0.2.1
        big 60 TXT %1$s %1$s %1$s %1$s
        full 60 TXT %1$s %2$s
        """
            .formatted("x".repeat(250), "x".repeat(209)));
    fixture.clientAddress = "198.51.100.1";
  }

  private static Message createQuery(String label, int type, int maxBytes, EDNSOption... options) {
    Message query = AnswerCase.createQuery(label + ".z.test.", type);
    query.addRecord(new OPTRecord(maxBytes, 0, 0, 0, options), Section.ADDITIONAL);
    return query;
  }

  private Message queryLargeAnswer(EDNSOption... options) throws IOException {
    return fixture.sendQuery(createQuery("big", Type.TXT, 1232, options), false);
  }

  private int countLargeAnswers(EDNSOption... options) throws IOException {
    int answerCount = 0;
    for (int index = 0; index < 100; index++) {
      answerCount += queryLargeAnswer(options).getSection(Section.ANSWER).size();
    }
    return answerCount;
  }

  private static EDNSOption findOption(Message response, int code) {
    return response.getOPT().getOptions(code).getFirst();
  }

  @Test
  void truncatesLargeAnswersAboveTheRate() throws IOException {
    // Each answer has 874 excess bytes.
    assertThat(countLargeAnswers()).isEqualTo(12);
    byte[] query = createQuery("big", Type.TXT, 1232).toWire();
    byte[] limited = fixture.exchangeBytes(query, false);
    assertThat(limited).hasSameSizeAs(query);
    assertThat(new Message(limited).getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(fixture.exchangeBytes(query, true)).hasSizeGreaterThan(1000);
    fixture.now = fixture.now.plusMillis(500);
    assertThat(countLargeAnswers()).isBetween(5, 6);
    fixture.now = fixture.now.plusSeconds(3600);
    assertThat(countLargeAnswers()).isEqualTo(12);
  }

  @Test
  void neverLimitsSmallAnswersOrExemptNetworks() throws IOException {
    countLargeAnswers();
    for (int index = 0; index < 1000; index++) {
      assertThat(fixture.sendQuery("www.z.test.", Type.A).getSection(Section.ANSWER)).hasSize(1);
      assertThat(fixture.sendQuery("a.z.test.", Type.A).getRcode()).isEqualTo(Rcode.NXDOMAIN);
    }
    fixture.clientAddress = "127.0.0.9";
    assertThat(countLargeAnswers()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({
    "198.51.100.1, 198.51.100.254, 198.51.101.1, 198.51.102.1",
    "2001:db8:0:100::1, 2001:db8:0:1ff::2, 2001:db8:0:200::1, 2001:db8:0:300::1"
  })
  void sharesTheLimitWithinANetwork(String first, String neighbor, String other, String another)
      throws IOException {
    fixture.clientAddress = first;
    countLargeAnswers();
    fixture.clientAddress = neighbor;
    assertThat(countLargeAnswers()).isZero();
    // One other network shares the bucket once in 262,144 runs.
    fixture.clientAddress = other;
    int answerCount = countLargeAnswers();
    fixture.clientAddress = another;
    assertThat(answerCount + countLargeAnswers()).isPositive();
  }

  @Test
  void exemptsOnlyAValidCookie() throws IOException {
    countLargeAnswers();
    Message limited = queryLargeAnswer(CLIENT_COOKIE);
    assertThat(limited.getRcode()).isEqualTo(Rcode.BADCOOKIE);
    EDNSOption cookie = findOption(limited, EDNSOption.Code.COOKIE);
    assertThat(countLargeAnswers(cookie)).isEqualTo(100);
    fixture.clientAddress = "198.51.100.2";
    assertThat(countLargeAnswers(cookie)).isZero();
  }

  @Test
  void answersAQueryForACookie() throws IOException {
    assertThat(queryCookie(new CookieOption(new byte[8], new byte[16])).getRcode())
        .isEqualTo(Rcode.BADCOOKIE);
    Message response = queryCookie(CLIENT_COOKIE);
    assertThat(response.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(queryCookie(findOption(response, EDNSOption.Code.COOKIE)).getRcode())
        .isEqualTo(Rcode.NOERROR);
  }

  private Message queryCookie(EDNSOption cookie) throws IOException {
    Message query = new Message();
    query.addRecord(new OPTRecord(1232, 0, 0, 0, cookie), Section.ADDITIONAL);
    return fixture.sendQuery(query, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 9, 15, 41})
  void refusesAMalformedCookie(int byteCount) throws IOException {
    assertThat(
            queryLargeAnswer(new GenericEDNSOption(EDNSOption.Code.COOKIE, new byte[byteCount]))
                .getRcode())
        .isEqualTo(Rcode.FORMERR);
  }

  @Test
  void sendsItsNameOnlyOnRequest() throws IOException {
    assertThat(queryLargeAnswer().getOPT().getOptions()).isEmpty();
    assertThat(findOption(queryLargeAnswer(new NSIDOption(new byte[0])), EDNSOption.Code.NSID))
        .isEqualTo(new NSIDOption(ResponderFixture.NODE_NAME.getBytes(UTF_8)));
  }

  @Test
  void countsOptionsTowardTheClientsSize() throws IOException {
    assertThat(fixture.exchangeBytes(createQuery("full", Type.TXT, 513).toWire(), false))
        .hasSize(513);
    Message response = fixture.sendQuery(createQuery("full", Type.TXT, 513, CLIENT_COOKIE), false);
    assertThat(response.getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(response.getOPT().getOptions(EDNSOption.Code.COOKIE)).hasSize(1);
  }
}

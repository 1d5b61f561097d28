package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every refused request names its cause and changes nothing. */
class InvalidRequestTest {
  private static final RawClient OPERATOR =
      RawClient.createOperator(TestCluster.getSharedSmall(), 0);
  private static final int MAX_BODY_BYTES = 16 << 20;
  private static TestZone zone;

  @BeforeAll
  static void createZone() {
    zone = OPERATOR.createZone();
    OPERATOR.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.1")).expectStatus(200);
  }

  @AfterEach
  void assertZoneUnchanged() {
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(2);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("www.~ 300 A 192.0.2.1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'name':'a.~','type':'A','ttl':1,'records':['192.0.2']}       | rrsets[1].records[0]
          {'name':'a.~','type':'A','ttl':1,'records':[1]}               | expected a string, got 1
          {'name':'a.~','type':'A','ttl':1,'records':'192.0.2.1'}       | expected an array
          {'name':'a.~','type':'A','ttl':1,'records':[]}                | at least one record
          {'name':'a.~','type':'A','ttl':'1','records':['192.0.2.1']}   | rrsets[1].ttl
          {'name':'a.~','type':'A','ttl':1.5,'records':['192.0.2.1']}   | rrsets[1].ttl
          {'name':'a.~','type':'A','ttl':-1,'records':['192.0.2.1']}    | 0 to 2147483647
          {'name':'a.~','type':'A','ttl':2147483648,'records':['::1']}  | 0 to 2147483647
          {'name':'a.~','type':'A','records':['192.0.2.1']}             | "ttl" is required
          {'name':'a.~','type':'A','tll':1,'records':['192.0.2.1']}     | unknown member "tll"
          {'name':'a.~','type':'AAA','delete':true}                     | Unknown record type
          {'name':'a.~','type':'ANY','delete':true}                     | rrsets[1].type
          {'name':'a.~','type':'A','delete':'yes'}                      | true or false
          {'name':'a.~','type':'A','delete':true,'records':['1.2.3.4']} | whole RRset
          {'name':'a..~','type':'A','delete':true}                      | rrsets[1].name
          {'name':'www','type':'A','delete':true}                       | outside the zone
          {'name':'ok.~','type':'A','delete':true}                      | more than once
          {'name':'www.~','type':'CNAME','ttl':1,'records':['a.test']}  | cannot coexist
          {'name':'~','type':'NS','ttl':1,'records':['ns.test']}        | nameservers setting
          null                                                          | expected an object
          """)
  void refusesInvalidRRsetTogetherWithValidOne(String rrset, String expectedDetail) {
    OPERATOR
        .patchRRsets(zone, formatRRset("ok.~", "A", "192.0.2.9") + "," + rrset)
        .expectProblem(422, expectedDetail);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PATCH  | /v1/zones/ID               | ``                               | 400 | one JSON object
          PATCH  | /v1/zones/ID               | []                               | 400 | one JSON object
          PATCH  | /v1/zones/ID               | {} {}                            | 400 | one JSON object
          PATCH  | /v1/zones/ID               | {'status':}                      | 400 | line 1, column
          PATCH  | /v1/zones/ID               | {'status':'a','status':'b'}      | 400 | Duplicate
          PATCH  | /v1/zones/ID               | {'a':[[[[[[[[[[[[[[[[]]]]]]]]]]] | 400 | nesting depth
          PATCH  | /v1/zones/ID               | {'status':'live'}                | 422 | expected pending
          PATCH  | /v1/zones/ID               | {'name':'b.test'}                | 422 | unknown member
          PATCH  | /v1/zones/ID               | {'settings':{'proxied':true}}    | 422 | Unknown setting
          PATCH  | /v1/zones/ID               | {'settings':{'min_ttl':'1'}}     | 422 | min_ttl
          PATCH  | /v1/zones/ID/rrsets        | {'rrsets':[]}                    | 422 | at least one
          PATCH  | /v1/zones/12345            | {}                               | 404 | does not exist
          POST   | /v1/zones                  | {}                               | 422 | "name" is required
          POST   | /v1/zones                  | {'name':'bücher.test'}           | 422 | xn--
          POST   | /v1/zones                  | {'name':'a.test','account':' '}  | 422 | account
          POST   | /v1/zones/ID/rebuild       | {'force':true}                   | 422 | unknown member
          DELETE | /v1/zones/ID               | {'dry_run':true}                 | 422 | unknown member
          DELETE | /v1/sites/absent           | {'dry_run':true}                 | 422 | unknown member
          DELETE | /v1/accounts/a/tokens/b    | {'dry_run':true}                 | 422 | unknown member
          POST   | /v1/zones/ID/explain       | {'delete':true,'rebuild':true}   | 422 | exactly one
          POST   | /v1/domains/a.test/accept-history | ``                        | 409 | has not forked
          PUT    | /v1/zones/ID               | {}                               | 405 | Method Not Allowed
          GET    | /v1/zone                   | ``                               | 404 | Not Found
          GET    | /v1/zones/example.test     | ``                               | 404 | does not exist
          GET    | /v1/zones?nmae=a.test      | ``                               | 400 | "nmae"
          GET    | /v1/zones?name=a&name=b    | ``                               | 400 | repeated
          GET    | /v1/zones?build_state=done | ``                               | 400 | in_sync
          GET    | /v1/zones?cursor=x         | ``                               | 400 | next_cursor
          GET    | /v1/zones?limit=0          | ``                               | 400 | 1 to 10000
          GET    | /v1/zones?account=%00      | ``                               | 400 | account
          GET    | /v1/zones/ID/rrsets?name=b | ``                               | 400 | outside the zone
          GET    | /v1/zones/ID/rrsets?cursor=1-x | ``                           | 400 | cursor
          GET    | /v1/zones/ID/changes/0     | ``                               | 404 | versions 1 to 2
          GET    | /v1/zones/ID/changes/1?wait_ms=-1 | ``                        | 400 | wait_ms
          """)
  void refusesInvalidRequest(
      String method, String path, String body, int status, String expectedDetail) {
    OPERATOR
        .send(method, path.replace("ID", zone.id()), body)
        .expectProblem(status, expectedDetail);
  }

  @Test
  void refusesZoneFileWhoseLineBreaksCurlRemoved() throws Exception {
    String file = "; exported\nwww 60 A 192.0.2.1\n";

    assertThat(uploadWithCurl("--data", file)).contains("no line break");
    assertThat(uploadWithCurl("--data-binary", file)).contains("\"record_count\":1");
  }

  private static String uploadWithCurl(String dataFlag, String file) throws Exception {
    String url = OPERATOR.url() + OPERATOR.createZone().getPath() + "/zonefile";
    return CommandResult.runProgram(
            List.of(
                "curl",
                "-sS",
                "--noproxy",
                "*",
                "-XPUT",
                "--oauth2-bearer",
                OPERATOR.token(),
                dataFlag,
                "@-",
                url),
            file)
        .requireOutput();
  }

  @Test
  void refusesRRsetThatDoesNotFitMessage() {
    String[] records =
        IntStream.range(0, 300).mapToObj(index -> index + "x".repeat(240)).toArray(String[]::new);
    OPERATOR.patchRRsets(zone, formatRRset("a.~", "TXT", records)).expectProblem(422, "too large");
  }

  @Test
  void refusesOversizedBodyAndReleasesItsMemory() {
    byte[] body = new byte[MAX_BODY_BYTES + 1];
    String path = zone.getPath() + "/rrsets";
    OPERATOR
        .send(OPERATOR.createRequest(path).method("PATCH", BodyPublishers.ofByteArray(body)))
        .expectProblem(413, "16777216");
    // Together, these chunked bodies exceed the node's limit, which would answer 429 after a leak.
    for (int attempt = 0; attempt < 6; attempt++) {
      var chunked = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body));
      OPERATOR.send(OPERATOR.createRequest(path).method("PATCH", chunked)).expectStatus(413);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'PATCH /v1/zones/1 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999', 413",
    "'GET /v1/zones/%zz HTTP/1.1\r\nConnection: close', 400",
    "'GET /v1/zones?name=%zz HTTP/1.1\r\nConnection: close', 400"
  })
  void answersProblemAndClosesConnection(String head, int expectedStatus) throws Exception {
    URI url = URI.create(OPERATOR.url());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      String request = "%s\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n";
      socket.getOutputStream().write(request.formatted(head, OPERATOR.token()).getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 " + expectedStatus)
          .contains("application/problem+json");
    }
  }

  @Test
  void readsBodyWithByteOrderMarkAndCrlfAfterContinue() {
    String body = "\uFEFF{\r\n\t\"rebuild\": true\r\n}\r\n";
    OPERATOR
        .send(
            OPERATOR
                .createRequest(zone.getPath() + "/explain")
                .expectContinue(true)
                .POST(BodyPublishers.ofString(body)))
        .expectStatus(200);
  }
}

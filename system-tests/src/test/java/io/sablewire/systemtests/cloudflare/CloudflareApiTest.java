package io.sablewire.systemtests.cloudflare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** The Cloudflare v4 subset. In request bodies, {@code '} stands for {@code "}. */
class CloudflareApiTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Path SCRIPTS = Path.of("src/test/resources/cloudflare");
  private static final String ADDRESS = "{'name':'www','type':'A','content':'192.0.2.1'}";

  private final TestCluster cluster = TestCluster.getSharedSmall();
  private final ApiClient operator = cluster.createApiClient();
  private final String zoneName = TestCluster.createDomainName();
  private String zoneId;
  private String token;
  private ApiClient customer;
  private String zonePath;
  private String recordsPath;

  @BeforeEach
  void createZone() throws Exception {
    zoneId = operator.createActiveZone(zoneName, zoneName).join().get("id").asText();
    ApiRequest request = new ApiRequest("POST", "/v1/accounts/" + zoneName + "/tokens", Map.of());
    token = operator.fetchJson(request).join().get("token").asText();
    customer = new ApiClient(cluster.readFile().apiUrls(), token);
    zonePath = "/zones/" + call("GET", "/zones?name=" + zoneName, null).at("/0/id").asText();
    recordsPath = zonePath + "/dns_records";
  }

  @AfterEach
  void closeClients() {
    customer.close();
    operator.close();
  }

  @Test
  void switchesDnssecAndShowsTheDs() throws Exception {
    String path = zonePath + "/dnssec";
    assertThat(call("GET", path, null).get("status").asText()).isEqualTo("disabled");
    assertError("PATCH", path, "{'dnssec_use_nsec3':true}", 400, 1004, "only false");
    assertError("PATCH", path, "{'status':'on'}", 400, 1004, "active");

    JsonNode details = call("PATCH", path, "{'status':'active'}");
    assertThat(details.get("status").asText()).isEqualTo("active");
    assertThat(details.get("ds").asText())
        .isEqualTo(
            "%s. 3600 IN DS %s 13 2 %s",
            zoneName, details.get("key_tag"), details.get("digest").asText());
    call("DELETE", path, null);
    assertThat(call("GET", path, null).get("status").asText()).isEqualTo("pending-disabled");
  }

  @Test
  void servesPythonLibraryAndCertbotPlugin() throws Exception {
    runClient("/usr/bin/python3", SCRIPTS.resolve("python_clients.py"));
  }

  @Test
  void servesOfficialSdk(@TempDir Path directory) throws Exception {
    // scripts/install-test-tools.sh installs the SDK.
    Path modules = Path.of(System.getProperty("sablewire.home"), "dist/cloudflare/node_modules");
    Files.createSymbolicLink(directory.resolve("node_modules"), modules.toAbsolutePath());
    runClient("node", Files.copy(SCRIPTS.resolve("sdk-client.mjs"), directory.resolve("main.mjs")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CNAME | 'content':'target.test'                                              | target.test.
          MX    | 'content':'mail.test','priority':10                                  | 10 mail.test.
          MX    | 'content':'.','priority':0                                           | 0 .
          TXT   | 'content':'v=DMARC1; a \\'b\\' é'                                    | "v=DMARC1; a \\"b\\" \\195\\169"
          TXT   | 'content':'\\'a\\' \\'b\\''                                          | "a" "b"
          SRV   | 'content':'2 3 sip.test','priority':1                                | 1 2 3 sip.test.
          SRV   | 'data':{'priority':1,'weight':2,'port':3,'target':'sip.test'}        | 1 2 3 sip.test.
          CAA   | 'data':{'flags':0,'tag':'issue','value':'ca.test; a=\\'b\\''}        | 0 issue "ca.test; a=\\"b\\""
          URI   | 'data':{'weight':1,'target':'ftp://a.test/'},'priority':7            | 7 1 "ftp://a.test/"
          HTTPS | 'data':{'priority':1,'target':'.','value':'alpn=h2 port=8443'}       | 1 . alpn=h2 port=8443
          TLSA  | 'data':{'usage':3,'selector':1,'matching_type':0,'certificate':'12'} | 3 1 0 12
          LOC   | 'content':'60 09 1.500 N 24 39 0 W -4.35m 20m 10000m 10m'            | 60 09 1.500 N 24 39 0 W -4.35m 20m 10000m 10m
          """)
  void returnsRecordsAsTheyWereWritten(String type, String members, String expected)
      throws Exception {
    String body = "{'name':'a.%s','type':'%s','ttl':60,%s}".formatted(zoneName, type, members);
    String path = recordsPath + "/" + call("POST", recordsPath, body).get("id").asText();
    JsonNode record = call("GET", path, null);
    parseJson(body)
        .properties()
        .forEach(m -> assertThat(record.get(m.getKey())).isEqualTo(m.getValue()));
    // Clients send back what they have read.
    assertThat(send("PUT", path, record).join().status()).isEqualTo(200);
    assertThat(listNativeRecords()).containsExactly(expected);
  }

  @Test
  void keepsIdsAcrossListsEditsAndImports() throws Exception {
    String www = "www." + zoneName;
    operator
        .editRRsets(zoneId, List.of(RRsetEdit.replace(www, "A", 60, "192.0.2.1", "192.0.2.2")))
        .join();
    List<CompletableFuture<ApiResponse>> lists = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      lists.add(send("GET", recordsPath, null));
    }
    List<String> ids = call("GET", recordsPath, null).findValuesAsText("id");
    assertThat(lists)
        .allSatisfy(
            list -> assertThat(list.join().parseJson().findValuesAsText("id")).isEqualTo(ids));

    call("PATCH", recordsPath + "/" + ids.getFirst(), "{'content':'192.0.2.3','tags':['a:b']}");
    String recreatedId = call("POST", recordsPath, ADDRESS).get("id").asText();
    new DnsProbe(cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress())
        .waitUntilAnswer(
            www, Type.A, List.of("192.0.2.1", "192.0.2.2", "192.0.2.3"), TestCluster.TIMEOUT);
    assertThat(ids).doesNotContain(recreatedId);

    operator.importZoneFile(
        zoneId, new ByteArrayInputStream("www 9 A 192.0.2.3".getBytes(UTF_8)), false);
    assertThat(call("GET", recordsPath + "?tag=a:b", null).findValuesAsText("id"))
        .containsExactly(ids.getFirst());
    assertError("DELETE", recordsPath + "/" + ids.getLast(), null, 404, 81044, "does not exist");
  }

  @Test
  void losesNoConcurrentRecordOfOneRRset() throws Exception {
    List<CompletableFuture<ApiResponse>> posts = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      posts.add(send("POST", recordsPath, parseJson(ADDRESS.replace("2.1", "2." + i / 2))));
    }
    List<String> ids =
        posts.stream()
            .map(CompletableFuture::join)
            .filter(ApiResponse::isSuccess)
            .map(response -> response.parseJson().at("/result/id").asText())
            .toList();
    assertThat(call("GET", recordsPath, null).findValuesAsText("id"))
        .hasSize(30)
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void appliesABatchWhollyOrNotAtAll() throws Exception {
    String id = call("POST", recordsPath, ADDRESS).get("id").asText();
    String batch =
        "{'deletes':[{'id':'%s'}],'posts':[{'name':'www','type':'CNAME','content':'@'}%s]}";
    assertError(
        "POST", recordsPath + "/batch", batch.formatted(id, "," + ADDRESS), 400, 81054, "CNAME");
    assertThat(call("GET", recordsPath, null).findValuesAsText("id")).containsExactly(id);
    call("POST", recordsPath + "/batch", batch.formatted(id, ""));
    assertThat(listNativeRecords()).containsExactly(zoneName + ".");
  }

  @Test
  void splitsLongText() throws Exception {
    String text = "é".repeat(200);
    call("POST", recordsPath, "{'name':'@','type':'TXT','content':'%s'}".formatted(text));
    assertThat(call("GET", recordsPath + "?name=" + zoneName, null).at("/0/content").asText())
        .isEqualTo(text);
    assertThat(listNativeRecords()).singleElement().asString().containsOnlyOnce("\" \"");
  }

  @Test
  void refusesMissingFeaturesAndOtherAccounts() throws Exception {
    String proxied = ADDRESS.replace("}", ",'proxied':true}");
    assertError("POST", recordsPath, proxied, 400, 1004, "proxying is not supported");
    assertError(
        "POST",
        recordsPath,
        ADDRESS.replace("}", ",'settings':{'ipv4_only':true}}"),
        400,
        1004,
        "ipv4_only");
    assertError("POST", recordsPath + "/import", "{}", 415, 1004, "multipart");
    assertError("PATCH", zonePath, "{'paused':true}", 400, 1004, "not supported");
    assertError("PATCH", zonePath, "{'status':'active'}", 400, 1004, "unknown member");
    assertError(
        "PATCH", zonePath + "/dns_settings", "{'multi_provider':true}", 400, 1004, "not supported");
    assertError("GET", zonePath + "/rulesets", null, 404, 7003, "not supported");
    assertError("POST", "/zones", "{'name':'%s'}".formatted(zoneName), 400, 1061, zoneName);
    assertError(
        "POST", "/zones", "{'name':'a.test','account':{'id':'other'}}", 403, 10000, "other");
    assertThat(operator.getZone(zoneId).join().get("version").asLong()).isEqualTo(1);

    String otherName = TestCluster.createDomainName();
    long otherId = operator.createActiveZone(otherName, "other").join().get("id").asLong();
    assertError("GET", "/zones/%032x/dns_records".formatted(otherId), null, 404, 7003, "not exist");
    assertError(
        "GET", "/zones/%032x/dns_records/export".formatted(otherId), null, 404, 7003, "not exist");
    assertThat(call("GET", "/zones?name=" + otherName, null)).isEmpty();
    assertThat(call("GET", "/zones", null)).hasSize(1);
    customer.close();
    customer = new ApiClient(cluster.readFile().apiUrls(), "wrong");
    assertError("GET", "/zones", null, 401, 9109, "token");
  }

  /** Runs a client with an empty environment and with this cluster's address as its base URL. */
  private void runClient(String program, Path script) throws Exception {
    String baseUrl = cluster.readFile().apiUrls().getFirst() + "/client/v4";
    CommandResult.runProgram(
            List.of(
                "env",
                "-i",
                "PATH=" + System.getenv("PATH"),
                "HOME=/nonexistent",
                program,
                script.toString(),
                baseUrl,
                token,
                TestCluster.createDomainName()),
            "")
        .requireOutput();
  }

  private List<String> listNativeRecords() {
    return operator
        .streamPages(ApiClient.getZonePath(zoneId) + "/rrsets", Map.of(), "rrsets")
        .flatMap(rrset -> rrset.get("records").valueStream().map(JsonNode::asText))
        .toList();
  }

  private JsonNode call(String method, String path, String body) throws Exception {
    ApiResponse response = send(method, path, parseJson(body)).join();
    assertThat(response.status()).as(response.body()).isEqualTo(200);
    return response.parseJson().get("result");
  }

  private void assertError(
      String method, String path, String body, int status, int code, String message)
      throws Exception {
    ApiResponse response = send(method, path, parseJson(body)).join();
    assertThat(response.status()).as(response.body()).isEqualTo(status);
    assertThat(response.parseJson().at("/errors/0/code").asInt()).isEqualTo(code);
    assertThat(response.parseJson().at("/errors/0/message").asText()).contains(message);
  }

  private CompletableFuture<ApiResponse> send(String method, String path, JsonNode body) {
    return customer.send(new ApiRequest(method, "/client/v4" + path, body));
  }

  private static JsonNode parseJson(String text) throws Exception {
    return text == null ? null : MAPPER.readTree(text.replace('\'', '"'));
  }
}

package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends literal requests to one API node, without retries, and validates each response against the
 * OpenAPI file. In a body given as a string, {@code '} stands for {@code "}.
 */
record RawClient(HttpClient http, String url, String token) {
  static final ObjectMapper MAPPER = new ObjectMapper();

  record Reply(int status, HttpHeaders headers, JsonNode body) {
    JsonNode expectStatus(int expectedStatus) {
      assertThat(status).as("status; body=%s", body).isEqualTo(expectedStatus);
      return body;
    }

    void expectProblem(int expectedStatus, String expectedDetail) {
      assertThat(expectStatus(expectedStatus).get("detail").asText()).contains(expectedDetail);
    }
  }

  /** A zone that a test created. */
  record TestZone(String id, String name, String account) {
    String getPath() {
      return "/v1/zones/" + id;
    }
  }

  static RawClient createOperator(TestCluster cluster, int nodeIndex) {
    var file = cluster.readFile();
    return new RawClient(
        file.createHttpClientBuilder().build(),
        file.apiUrls().get(nodeIndex),
        file.operatorToken());
  }

  RawClient withToken(String newToken) {
    return new RawClient(http, url, newToken);
  }

  RawClient createCustomer(String account) {
    JsonNode created = send("POST", "/v1/accounts/" + account + "/tokens", "").expectStatus(201);
    return withToken(created.get("token").asText());
  }

  /** Creates an active zone in a new account, and waits until it is served. */
  TestZone createZone() {
    String name = TestCluster.createDomainName();
    return createZone(name, "owner-of-" + name, "active");
  }

  TestZone createZone(String name, String account, String status) {
    return createZone(name, account, status, false);
  }

  TestZone createZone(String name, String account, String status, boolean allowsTakeover) {
    String body =
        "{'name':'%s','account':'%s','status':'%s','allow_takeover':%b}"
            .formatted(name, account, status, allowsTakeover);
    JsonNode created = send("POST", "/v1/zones", body).expectStatus(201);
    TestZone zone = new TestZone(created.get("id").asText(), name, account);
    waitUntilInSync(zone, created);
    return zone;
  }

  /** Patches RRsets. In {@code rrsets}, {@code ~} stands for the zone's name. */
  Reply patchRRsets(TestZone zone, String rrsets, String... headers) {
    String body = "{'rrsets':[" + rrsets.replace("~", zone.name()) + "]}";
    return send("PATCH", zone.getPath() + "/rrsets", body, headers);
  }

  static String formatRRset(String name, String type, String... records) {
    return "{'name':'%s','type':'%s','ttl':300,'records':['%s']}"
        .formatted(name, type, String.join("','", records));
  }

  /** Returns all RRsets as "name ttl type record,record", with {@code ~} for the zone's name. */
  List<String> listRRsets(TestZone zone) {
    return readPages(zone.getPath() + "/rrsets?limit=1000", "rrsets").stream()
        .map(
            rrset ->
                String.join(
                    " ",
                    rrset.get("name").asText().replace(zone.name() + ".", "~"),
                    rrset.get("ttl").asText(),
                    rrset.get("type").asText(),
                    String.join(
                        ",", rrset.get("records").valueStream().map(JsonNode::asText).toList())))
        .toList();
  }

  List<JsonNode> readPages(String pathWithQuery, String memberName) {
    List<JsonNode> items = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = get(pathWithQuery + "&cursor=" + cursor).expectStatus(200);
      page.get(memberName).forEach(items::add);
      cursor = page.get("next_cursor").textValue();
    }
    return items;
  }

  long getVersion(TestZone zone) {
    return get(zone.getPath()).expectStatus(200).get("version").asLong();
  }

  JsonNode waitUntilInSync(TestZone zone, JsonNode writeReply) {
    String path = "%s/changes/%s?wait_ms=%d";
    JsonNode status =
        get(path.formatted(
                zone.getPath(), writeReply.get("version"), TestCluster.TIMEOUT.toMillis()))
            .expectStatus(200);
    assertThat(status.get("status").asText()).isEqualTo("in_sync");
    return status;
  }

  Reply get(String path) {
    return send("GET", path, "");
  }

  Reply send(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        createRequest(path)
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    return send(headers.length == 0 ? request : request.headers(headers));
  }

  /**
   * Calls a path below the zone in the Cloudflare API, which the OpenAPI file does not describe.
   */
  Reply callCloudflare(String method, TestZone zone, String suffix, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        createRequest("/client/v4/zones/%032x%s".formatted(Long.parseLong(zone.id()), suffix))
            .method(
                method,
                HttpRequest.BodyPublishers.ofString(
                    body.replace('\'', '"').replace("~", zone.name())))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.headers(), MAPPER.readTree(response.body()));
  }

  HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(url + path))
        .timeout(TestCluster.TIMEOUT.multipliedBy(2))
        .header("Authorization", "Bearer " + token);
  }

  Reply send(HttpRequest.Builder builder) {
    HttpRequest request = builder.build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      JsonNode body = MAPPER.readTree(response.body());
      OpenApiFile.validateResponse(
          request.method(),
          request.uri().getRawPath(),
          response.statusCode(),
          response.headers().firstValue("Content-Type").orElseThrow(),
          body);
      return new Reply(response.statusCode(), response.headers(), body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}

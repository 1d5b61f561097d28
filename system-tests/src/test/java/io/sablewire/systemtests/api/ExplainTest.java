package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import io.vertx.core.json.JsonObject;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds each explanation against the edge keys that the same change then really writes. */
class ExplainTest {
  private static final TestCluster CLUSTER = TestCluster.getSharedSmall();
  private static final RawClient OPERATOR = RawClient.createOperator(CLUSTER, 0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'rrsets':[{'name':'www.~','type':'A','ttl':300,'records':['192.0.2.1']}]} | names | 0
          {'rrsets':[{'name':'www.~','type':'TXT','ttl':1,'records':['a']}]}  | names              | 1
          {'rrsets':[{'name':'~','type':'A','ttl':1,'records':['1.2.3.4']}]}  | names              | 1
          {'rrsets':[{'name':'www.~','type':'A','delete':true}]}              | names              | 1
          {'rrsets':[{'name':'d.~','type':'DNAME','ttl':1,'records':['a.']}]} | names_and_metadata | 2
          {'rrsets':[{'name':'*.~','type':'A','delete':true}]}                | names_and_metadata | 2
          {'rrsets':[{'name':'child1.~','type':'NS','delete':true}]}          | names_and_metadata | 1
          {'settings':{'description':'text'}}                                 | names              | 0
          {'settings':{'min_ttl':60}}                                         | names_and_metadata | 1
          {'settings':{'ns_ttl':60}}                                          | apex_and_metadata  | 1
          {'settings':{'soa_minimum':60}}                                     | apex_and_metadata  | 2
          {'status':'suspended'}                                              | names_and_metadata | 1
          {'status':'pending'}                                                | names_and_metadata | 1
          """)
  void predictsScopeAndKeys(String template, String expectedScope, int expectedKeyCount) {
    TestZone zone = createFilledZone();
    String body = template.replace("~", zone.name());
    Map<String, String> expectedKeys = readEdgeKeys(zone);

    JsonNode explanation =
        OPERATOR.send("POST", zone.getPath() + "/explain", body).expectStatus(200);

    assertThat(OPERATOR.getVersion(zone)).isEqualTo(2);
    assertThat(explanation.get("scope").asText()).isEqualTo(expectedScope);
    assertThat(explanation.get("keys_written").asInt()).isEqualTo(expectedKeyCount);
    for (JsonNode key : explanation.get("keys")) {
      if (!key.get("action").asText().equals("unchanged")) {
        expectedKeys.compute(key.get("key").asText(), (_, _) -> key.get("value").textValue());
      }
    }
    String path = zone.getPath() + (body.contains("rrsets") ? "/rrsets" : "");
    OPERATOR.waitUntilInSync(zone, OPERATOR.send("PATCH", path, body).expectStatus(200));
    JsonNode build = OPERATOR.get(zone.getPath() + "/builds?limit=1").body().at("/builds/0");
    assertThat(build.get("scope").asText()).isEqualTo(expectedScope);
    assertThat(build.get("keys_written").asInt()).isEqualTo(expectedKeyCount);
    assertThat(readEdgeKeys(zone)).isEqualTo(expectedKeys);
  }

  @Test
  void explainsDeletionRebuildAndInvalidChangeWithoutSaving() {
    TestZone zone = createFilledZone();
    String path = zone.getPath() + "/explain";
    String conflict = formatRRset("www." + zone.name(), "CNAME", "a.test");

    JsonNode deletion = OPERATOR.send("POST", path, "{'delete':true}").expectStatus(200);
    JsonNode rebuild = OPERATOR.send("POST", path, "{'rebuild':true}").expectStatus(200);
    OPERATOR.send("POST", path, "{'rrsets':[" + conflict + "]}").expectProblem(422, "coexist");

    assertThat(deletion.get("scope").asText()).isEqualTo("purge");
    assertThat(deletion.findValuesAsText("action")).containsExactly("delete", "delete_range");
    assertThat(rebuild.get("scope").asText()).isEqualTo("full");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a.b."})
  void refusesAnUnconfirmedTakeoverAsTheWriteDoes(String prefix) {
    TestZone owner = OPERATOR.createZone();
    TestZone zone = OPERATOR.createZone(prefix + owner.name(), "other", "pending");
    String path = zone.getPath() + "/explain";
    String activation = "{'status':'active'}";
    String confirmedActivation = "{'status':'active','allow_takeover':true}";

    assertThat(OPERATOR.send("POST", path, activation).expectStatus(409))
        .isEqualTo(OPERATOR.send("PATCH", zone.getPath(), activation).expectStatus(409));
    OPERATOR.send("POST", path, confirmedActivation).expectStatus(200);
    OPERATOR.send("POST", path, "{'status':'moved'}").expectStatus(200);

    OPERATOR.send("PATCH", zone.getPath(), confirmedActivation).expectStatus(200);
    OPERATOR.send("POST", path, "{'status':'suspended'}").expectStatus(200);
    TestZone child = OPERATOR.createZone("child." + zone.name(), "other", "pending");
    OPERATOR.send("POST", child.getPath() + "/explain", activation).expectStatus(200);
  }

  private static TestZone createFilledZone() {
    TestZone zone = OPERATOR.createZone();
    String rrsets =
        String.join(
            ",",
            formatRRset("www.~", "A", "192.0.2.1"),
            formatRRset("*.~", "A", "192.0.2.2"),
            formatRRset("child1.~", "NS", "ns.test"),
            formatRRset("child2.~", "NS", "ns.test"));
    OPERATOR.waitUntilInSync(zone, OPERATOR.patchRRsets(zone, rrsets).expectStatus(200));
    return zone;
  }

  private static Map<String, String> readEdgeKeys(TestZone zone) {
    String url = CLUSTER.readFile().findNodes(Role.EDGE).getFirst().adminUrl();
    HttpRequest request =
        new RawClient(OPERATOR.http(), url, OPERATOR.token())
            .createRequest("/v1/domains/" + zone.name() + "/keys")
            .build();
    Map<String, String> keys = new HashMap<>();
    OPERATOR
        .http()
        .sendAsync(request, BodyHandlers.ofLines())
        .join()
        .body()
        .map(JsonObject::new)
        .forEach(entry -> keys.put(entry.getString("key"), entry.getString("value")));
    return keys;
  }
}

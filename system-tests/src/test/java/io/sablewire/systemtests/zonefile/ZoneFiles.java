package io.sablewire.systemtests.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/** Zone file operations on text in memory. */
record ZoneFiles(ApiClient api) {
  String createZone(String name) {
    return api.createActiveZone(name, "zone-files").join().get("id").asText();
  }

  /** Imports {@code text} with its apex, and waits until every edge node serves it. */
  JsonNode importText(String zoneId, String text) throws IOException {
    JsonNode result =
        api.importZoneFile(zoneId, new ByteArrayInputStream(text.getBytes(UTF_8)), true);
    api.waitUntilInSync(zoneId, result.get("version").asLong(), TestCluster.TIMEOUT);
    return result;
  }

  String exportText(String zoneId) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    api.exportZoneFile(zoneId, output);
    return output.toString(UTF_8);
  }

  JsonNode getLastBuild(String zoneId) {
    return api.listBuilds(zoneId).join().get(0);
  }

  /** Asserts that BIND loads {@code text}. The local checks send no query. */
  static void checkWithBind(String origin, String text) throws Exception {
    CommandResult.runProgram(List.of("named-checkzone", "-i", "local", origin, "/dev/stdin"), text)
        .requireOutput();
  }
}

package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionFactory;
import org.xbill.DNS.Message;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** An active secondary zone, as the operator and a resolver see it. */
record SecondaryZone(RawClient operator, TestZone zone, DnsProbe edge) {
  static SecondaryZone create(TestCluster cluster, String name, String primaries) {
    String account = "owner-of-" + name;
    RawClient operator = RawClient.createOperator(cluster, 0);
    String body =
        "{'name':'%s','account':'%s','status':'active','primaries':[%s]}"
            .formatted(name, account, primaries);
    JsonNode created = operator.send("POST", "/v1/zones", body).expectStatus(201);
    return new SecondaryZone(
        operator,
        new TestZone(created.get("id").asText(), name, account),
        new DnsProbe(cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress()));
  }

  static ConditionFactory awaitCondition() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50));
  }

  RawClient.Reply patchZone(String body) {
    return operator.send("PATCH", zone.getPath(), body);
  }

  void requestTransfer(boolean isFull) {
    operator
        .send("POST", zone.getPath() + "/transfer", "{'full':%b}".formatted(isFull))
        .expectStatus(202);
  }

  JsonNode readStatus() {
    return operator.get(zone.getPath()).expectStatus(200).get("transfer");
  }

  List<JsonNode> readHistory() {
    return operator.readPages(zone.getPath() + "/history?limit=100", "changes");
  }

  /** Waits until the edge serves {@code serial}, and the status shows no error. */
  void waitForSerial(long serial) {
    awaitCondition()
        .untilAsserted(
            () -> {
              JsonNode status = readStatus();
              assertThat(status.get("serial").asLong(-1)).as("%s", status).isEqualTo(serial);
              assertThat(status.get("last_error").textValue()).isNull();
              assertThat(status.get("last_success_at").textValue()).isNotNull();
            });
    waitForServedSerial(serial);
  }

  void waitForServedSerial(long serial) {
    edge.waitUntil(
        zone.name(),
        Type.SOA,
        response ->
            response.getSection(Section.ANSWER).stream()
                .anyMatch(record -> record instanceof SOARecord soa && soa.getSerial() == serial),
        TestCluster.TIMEOUT);
  }

  void waitForError(String expected) {
    awaitCondition()
        .untilAsserted(
            () -> assertThat(readStatus().get("last_error").asText()).contains(expected));
  }

  void waitForRcode(int rcode) {
    edge.waitUntil(
        zone.name(), Type.SOA, response -> response.getRcode() == rcode, TestCluster.TIMEOUT);
  }

  /** {@code name} has {@code ~} for the zone's name. */
  List<String> queryRdata(String name, int type) {
    return DnsProbe.getAnswerRdata(sendQuery(name, type));
  }

  Message sendQuery(String name, int type) {
    return DnsQueries.sendQuery(edge, name.replace("~", zone.name()), type);
  }
}

package io.sablewire.systemtests.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/** A new zone, a TSIG key of its account and the RFC 2136 listener. */
record UpdateTarget(
    TestZone zone, String keyId, String keyName, String secret, InetSocketAddress address) {
  static final TestCluster CLUSTER = TestCluster.getSharedSmall();
  static final RawClient OPERATOR = RawClient.createOperator(CLUSTER, 0);

  static UpdateTarget create() {
    return create(OPERATOR.createZone(), "");
  }

  static UpdateTarget create(TestZone zone, String scope) {
    return create(CLUSTER, zone, scope);
  }

  /** {@code scope} is the body that creates the key, with {@code ~} for the zone's name. */
  static UpdateTarget create(TestCluster cluster, TestZone zone, String scope) {
    JsonNode key =
        RawClient.createOperator(cluster, 0)
            .send(
                "POST",
                "/v1/accounts/" + zone.account() + "/tsig-keys",
                scope.replace("~", zone.name()))
            .expectStatus(201);
    return new UpdateTarget(
        zone,
        key.get("id").asText(),
        key.get("name").asText(),
        key.get("secret").asText(),
        DnsProbe.parseAddress(
            cluster.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress()));
  }

  String getHost() {
    return address.getAddress().getHostAddress();
  }

  /** Returns the key as the option {@code -y} of nsupdate and dig takes it. */
  String formatKey() {
    return "-yhmac-sha256:%s:%s".formatted(keyName, secret);
  }

  /** Sends {@code commands}, which are separated by semicolons; {@code ~} is the zone's name. */
  CommandResult runNsupdate(String commands, String... flags) throws Exception {
    String script =
        "server %s %d;ttl 300;%s;send;".formatted(getHost(), address.getPort(), commands);
    // A long UDP timeout, so that a slow machine causes no retransmission.
    List<String> command = Stream.concat(Stream.of("nsupdate", "-u120"), Stream.of(flags)).toList();
    return CommandResult.runProgram(command, script.replace("~", zone.name()).replace(';', '\n'));
  }

  String runDig(String... arguments) throws Exception {
    return DnsQueries.runDig(address, arguments);
  }
}

package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.RRset;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class SecretsAtRestTest {
  private static final String TSIG_KEYS = "/v1/accounts/acme/tsig-keys";
  private static final String OLD_SECRET_HEX = "ab".repeat(32);

  /** The start of the PKCS #8 encoding, in hex. */
  private static final String P256_PRIVATE_KEY_PREFIX = "020100301306072a8648ce3d0201";

  @AutoClose private final TestCluster cluster = TestCluster.start("--small");
  @AutoClose private final TestCluster newCluster = TestCluster.create();

  @Test
  void restoresKeysFromABackupThatHoldsNoSecret(@TempDir Path backup) throws Exception {
    cluster.createApiClient().createActiveZone("shop.test", "acme").join();
    cluster.runSablewire("dnssec", "enable", "shop.test", "--wait").requireOutput();
    DNSKEYRecord zsk =
        querySigned(cluster, Type.DNSKEY).getSection(Section.ANSWER).stream()
            .flatMap(
                record -> record instanceof DNSKEYRecord found ? Stream.of(found) : Stream.empty())
            .filter(found -> found.getFlags() == ZoneKey.ZSK_FLAGS)
            .findAny()
            .orElseThrow();
    JsonNode created =
        RawClient.createOperator(cluster, 0).send("POST", TSIG_KEYS, "").expectStatus(201);
    byte[] secret = Base64.getDecoder().decode(created.get("secret").asText());
    TSIG key = new TSIG(TSIG.HMAC_SHA256, Name.fromString(created.get("name").asText()), secret);
    TSIG oldKey =
        new TSIG(
            TSIG.HMAC_SHA256, Name.fromString("old."), HexFormat.of().parseHex(OLD_SECRET_HEX));
    String url = cluster.readFile().databaseUrls().getFirst();
    TestDatabases.runSql(
        url,
        "INSERT INTO credentials (id, account, kind, secret, description) VALUES ('old', 'acme', 'TSIG_KEY', decode('%s', 'hex'), '')"
            .formatted(OLD_SECRET_HEX));

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(TestDatabases.runProgram("pg_dump", url).requireOutput())
                    .doesNotContain(
                        OLD_SECRET_HEX, HexFormat.of().formatHex(secret), P256_PRIVATE_KEY_PREFIX));
    assertThat(List.of(sendUpdate(cluster, key), sendUpdate(cluster, oldKey)))
        .containsOnly(Rcode.NOERROR);
    cluster.runSablewire("backup", backup.toString()).requireOutput();
    cluster.killAll();

    newCluster.startAll("--small");
    assertThat(
            newCluster
                .runSablewire("restore", backup.toString(), "--trust-credentials")
                .requireOutput())
        .contains("encrypted under key_ids=");
    assertThat(sendUpdate(newCluster, key)).isEqualTo(Rcode.SERVFAIL);
    assertThat(querySigned(newCluster, Type.SOA).getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(
            RawClient.createOperator(newCluster, 0)
                .send("POST", TSIG_KEYS, "")
                .expectStatus(503)
                .toString())
        .contains("--encryption-key-file");

    Files.writeString(
        newCluster.getDirectory().resolve("secrets/encryption-key"),
        Files.readString(cluster.getDirectory().resolve("secrets/encryption-key")),
        StandardOpenOption.APPEND);
    newCluster.stopNode("api-1");
    newCluster.startNode("api-1");
    assertThat(List.of(sendUpdate(newCluster, key), sendUpdate(newCluster, oldKey)))
        .containsOnly(Rcode.NOERROR);
    newCluster.stopNode("edge-1");
    newCluster.startNode("edge-1");
    RRset soa = querySigned(newCluster, Type.SOA).getSectionRRsets(Section.ANSWER).getFirst();
    DNSSEC.verify(soa, soa.sigs().getFirst(), zsk);
  }

  private static Message querySigned(TestCluster target, int type) throws IOException {
    return DnsQueries.sendDnssecQuery(
        DnsProbe.parseAddress(target.readFile().findNodes(Role.EDGE).getFirst().dnsAddress()),
        DnsProbe.createQuery("shop.test.", type));
  }

  private static int sendUpdate(TestCluster target, TSIG key) throws IOException {
    Update update = new Update(Name.fromString("shop.test."));
    update.add(Name.fromString("www.shop.test."), Type.A, 60, "192.0.2.1");
    update.setTSIG(key);
    InetSocketAddress address =
        DnsProbe.parseAddress(target.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress());
    SimpleResolver resolver = new SimpleResolver(address);
    resolver.setTCP(true);
    resolver.setTimeout(TestCluster.TIMEOUT);
    return resolver.send(update).getRcode();
  }
}

package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Rcode;

/** The timeouts of secondary zones. */
class SecondaryExpiryTest {
  private final String name = TestCluster.createDomainName();
  private final List<TestZone> createdZones = new ArrayList<>();

  /** A zone that stayed would connect to ports that later tests may use. */
  @AfterEach
  void deleteZones() {
    createdZones.forEach(zone -> OPERATOR.send("DELETE", zone.getPath(), "").expectStatus(200));
  }

  /** The two zones share a test, so that their timeouts overlap. */
  @Test
  void expiresDuringAnEndlessTransferAndReplacesAStalledIxfr() throws Exception {
    try (ScriptedPrimary endless = new ScriptedPrimary();
        ScriptedPrimary stalled = new ScriptedPrimary()) {
      stalled.serveZone(1, "");
      SecondaryZone waiting =
          SecondaryZone.create(CLUSTER, "stalled-" + name, stalled.formatPrimary());
      createdZones.add(waiting.zone());
      waiting.waitForSerial(1);
      stalled.serveZone(2, "");
      stalled.serveIxfr(2, stalled.formatSoa(2), ScriptedPrimary.PAUSE);
      waiting.requestTransfer(false);

      endless.setTimers("1 1 4");
      endless.serveZone(1, "");
      SecondaryZone expiring = SecondaryZone.create(CLUSTER, name, endless.formatPrimary());
      createdZones.add(expiring.zone());
      expiring.waitForSerial(1);
      endless.serveTransfer(2, endless.formatStart(2, ""), ScriptedPrimary.TRICKLE);
      expiring.waitForRcode(Rcode.SERVFAIL);
      endless.serveZone(2, "");
      expiring.requestTransfer(true);
      expiring.waitForSerial(2);

      waiting.waitForSerial(2);
    }
  }

  @Test
  void keepsItsSerialAndExpiresAfterItsDeletionIsRolledBack() throws Exception {
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      primary.setTimers("1 1 2");
      primary.serveZone(7, "a 60 A 192.0.2.1");
      SecondaryZone deleted = SecondaryZone.create(CLUSTER, name, primary.formatPrimary());
      deleted.waitForSerial(7);
      String path = deleted.zone().getPath();
      long version = OPERATOR.send("DELETE", path, "").expectStatus(200).get("version").asLong();
      primary.refuseRequests();
      JsonNode reply =
          OPERATOR
              .send("POST", path + "/rollback", "{'version':%d}".formatted(version))
              .expectStatus(200);
      TestZone zone = new TestZone(reply.get("id").asText(), name, deleted.zone().account());
      createdZones.add(zone);
      assertThat(reply.at("/transfer/serial").asLong()).isEqualTo(7);
      SecondaryZone restored = new SecondaryZone(OPERATOR, zone, deleted.edge());
      restored.waitForRcode(Rcode.SERVFAIL);
      primary.serveZone(7, "a 60 A 192.0.2.1");
      restored.waitForSerial(7);
      assertThat(OPERATOR.listRRsets(zone)).containsExactly("a.~ 60 A 192.0.2.1");
    }
  }
}

package io.sablewire.systemtests.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.edge.dns.AnswerCase;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Master;
import org.xbill.DNS.Name;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.SimpleResolver;

/** Imports each zone of the answer data set through the API and queries it over UDP and TCP. */
class DnsAnswersTest {
  private static final int THREAD_COUNT = 32;

  @Test
  void answersEveryCaseThroughCluster() throws Exception {
    List<AnswerCase> cases = AnswerCase.loadCases();
    int passedCount = 0;
    // The cluster is private because origins such as "com." enclose other tests' domains.
    try (TestCluster cluster = TestCluster.start("--small");
        ApiClient api = cluster.createApiClient();
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      String dnsAddress = cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress();
      for (List<AnswerCase> group : groupDisjointCases(cases)) {
        List<Callable<Object>> tasks = new ArrayList<>();
        for (AnswerCase answerCase : group) {
          tasks.add(() -> assertCase(api, dnsAddress, answerCase));
        }
        for (Future<Object> result : executor.invokeAll(tasks)) {
          result.get();
          passedCount++;
        }
      }
    }
    assertThat(passedCount).isEqualTo(cases.size());
  }

  /** Groups cases so that no origin in a group equals or encloses another. */
  private static List<List<AnswerCase>> groupDisjointCases(List<AnswerCase> cases) {
    List<List<AnswerCase>> groups = new ArrayList<>();
    for (AnswerCase answerCase : cases) {
      Name origin = answerCase.getOrigin();
      int index = 0;
      while (index < groups.size()
          && groups.get(index).stream()
              .map(AnswerCase::getOrigin)
              .anyMatch(other -> other.subdomain(origin) || origin.subdomain(other))) {
        index++;
      }
      if (index == groups.size()) {
        groups.add(new ArrayList<>());
      }
      groups.get(index).add(answerCase);
    }
    return groups;
  }

  private static long readSerial(byte[] zoneFile, Name origin) throws IOException {
    try (Master master = new Master(new ByteArrayInputStream(zoneFile), origin)) {
      return ((SOARecord) master.nextRecord()).getSerial();
    }
  }

  private static Void assertCase(ApiClient api, String dnsAddress, AnswerCase answerCase)
      throws IOException {
    String zoneId =
        api.createActiveZone(answerCase.getOrigin().toString(), "answers")
            .join()
            .get("id")
            .asText();
    byte[] zoneFile = answerCase.getZoneText().getBytes(UTF_8);
    long version =
        api.importZoneFile(zoneId, new ByteArrayInputStream(zoneFile), true)
            .get("version")
            .asLong();
    api.waitUntilInSync(zoneId, version, TestCluster.TIMEOUT);
    // The serial continues from the file's, and from that of an earlier case with this origin.
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    api.exportZoneFile(zoneId, export);
    long serial = readSerial(export.toByteArray(), answerCase.getOrigin());
    long fileSerial = readSerial(zoneFile, answerCase.getOrigin());
    // A domain's first zone is created at version 1.
    if (version == 2) {
      assertThat(serial).isEqualTo(Math.max(version, fileSerial));
    }
    assertThat(serial).isGreaterThanOrEqualTo(fileSerial);
    SimpleResolver resolver = new SimpleResolver(DnsProbe.parseAddress(dnsAddress));
    resolver.setEDNS(null);
    resolver.setTimeout(Duration.ofSeconds(30));
    for (boolean isTcp : List.of(false, true)) {
      resolver.setTCP(isTcp);
      answerCase.assertResponse(resolver.send(answerCase.createQuery()), serial);
    }
    api.waitUntilInSync(zoneId, api.deleteZone(zoneId).join(), TestCluster.TIMEOUT);
    return null;
  }
}

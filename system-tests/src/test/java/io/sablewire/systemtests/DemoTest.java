package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.demo.DemoSteps;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

final class DemoTest {
  private final TestCluster cluster = TestCluster.getSharedSmall();

  /** The large zone has just enough records for an image. */
  @Test
  void showsAtomicRewriteBesideEditAndValidSignature() throws IOException {
    String parentDomain = TestCluster.createDomainName() + ".";
    StringWriter output = new StringWriter();
    try (ApiClient client = cluster.createApiClient()) {
      DemoSteps.Workload workload = new DemoSteps.Workload(parentDomain, 2, 21_000, 10);
      new DemoSteps(cluster.readFile(), client, new PrintWriter(output), workload).runSteps();
    }

    assertThat(output.toString())
        .containsPattern(
            "edge-1 gave [1-9]\\S* answers from the old zone, then 100 from the new zone, and no other")
        .contains("kept_edit_count=1: host0.large." + parentDomain + " still has 192.0.2.7")
        .containsPattern("signs after .*\n  build: scope=\\S+ rows_read=\\d keys_written=2\n")
        .containsPattern("edge-1 validates: DS -> DNSKEY \\d+ -> DNSKEY \\d+ -> host10500\\.");
  }
}

package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentExplainTest {
  private static final int NAME_COUNT = 3000;

  @Test
  void survivesLargeExplanationsOfTwoAccounts() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      RawClient operator = RawClient.createOperator(cluster, 0);
      List<Callable<Integer>> requests = new ArrayList<>();
      requests.addAll(Collections.nCopies(6, createLargeRequest(operator)));
      requests.addAll(Collections.nCopies(6, createLargeRequest(operator)));

      List<Integer> statusCodes = new ArrayList<>();
      for (Future<Integer> result : executor.invokeAll(requests)) {
        statusCodes.add(result.get());
      }

      assertThat(statusCodes).contains(200).isSubsetOf(200, 429, 503);
      assertThat(cluster.readLog("api-1")).doesNotContain("java.lang.OutOfMemoryError");
    }
  }

  /** Returns a new account's request to explain an edit of names that hold 28 MB. */
  private static Callable<Integer> createLargeRequest(RawClient operator) {
    String domain = TestCluster.createDomainName();
    TestZone zone = operator.createZone(domain, "owner-of-" + domain, "pending");
    String zoneFile =
        IntStream.range(0, 38)
            .mapToObj(
                index ->
                    "$GENERATE 1-%d n$ 300 TXT %d%s\n"
                        .formatted(NAME_COUNT, index, "x".repeat(240)))
            .collect(joining());
    operator.send("PUT", zone.getPath() + "/zonefile", zoneFile).expectStatus(200);
    String body =
        IntStream.rangeClosed(1, NAME_COUNT)
            .mapToObj(index -> formatRRset("n" + index + "." + domain, "A", "192.0.2.1"))
            .collect(joining(",", "{'rrsets':[", "]}"));
    RawClient customer = operator.createCustomer(zone.account());
    return () -> customer.send("POST", zone.getPath() + "/explain", body).status();
  }
}

package io.sablewire.systemtests.harness;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.xbill.DNS.Type;

/** Adds a new name to each of several zones in a loop, and remembers the edits that were saved. */
public final class EditLoad implements AutoCloseable {
  private static final int ZONE_COUNT = 4;
  private static final String ADDRESS = "192.0.2.1";
  private static final Duration EDIT_INTERVAL = Duration.ofMillis(100);

  private final ClusterFile cluster;
  private final ApiClient client;
  private final List<Thread> writers = new ArrayList<>();
  private final Queue<String> savedNames = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopping;

  /** Starts the writers, and returns after their first saved edits. */
  public EditLoad(ClusterFile cluster) {
    this.cluster = cluster;
    client = ApiClient.forCluster(cluster, cluster.apiUrls(), ClientOptions.DEFAULT);
    for (int index = 0; index < ZONE_COUNT; index++) {
      String domain = TestCluster.createDomainName();
      String zoneId = client.createActiveZone(domain, "load").join().get("id").asText();
      writers.add(Thread.ofPlatform().daemon().start(() -> writeEdits(domain, zoneId)));
    }
    waitForMoreSavedEdits();
  }

  /** Returns when edits that were sent after this call have been saved. */
  public void waitForMoreSavedEdits() {
    int expectedCount = savedNames.size() + 5 * ZONE_COUNT;
    await("saved edits").atMost(TIMEOUT).until(() -> savedNames.size() >= expectedCount);
  }

  /** Asserts that no edit that is sent after this call is saved within two seconds. */
  public void assertNoEditIsSaved() throws InterruptedException {
    // Each writer may have one edit that has already committed.
    int maxCount = savedNames.size() + ZONE_COUNT;
    Thread.sleep(Duration.ofSeconds(2));
    assertThat(savedNames).hasSizeLessThanOrEqualTo(maxCount);
  }

  /** Stops the writers, and asserts that every edge node answers with every saved edit. */
  public void assertSavedEditsVisible() throws InterruptedException {
    assertSavedEditsVisible(cluster.findNodes(Role.EDGE));
  }

  /** Like {@link #assertSavedEditsVisible()}, for some of the edge nodes. */
  public void assertSavedEditsVisible(List<NodeEntry> edges) throws InterruptedException {
    stopWriters();
    assertThat(savedNames).isNotEmpty();
    for (NodeEntry edge : edges) {
      DnsProbe probe = new DnsProbe(edge.dnsAddress());
      savedNames.forEach(name -> probe.waitUntilAnswer(name, Type.A, List.of(ADDRESS), TIMEOUT));
    }
  }

  @Override
  public void close() {
    isStopping = true;
    client.close();
  }

  private void stopWriters() throws InterruptedException {
    isStopping = true;
    for (Thread writer : writers) {
      writer.join();
    }
  }

  private void writeEdits(String domain, String zoneId) {
    for (int index = 0; !isStopping; index++) {
      String name = "name-" + index + "." + domain;
      try {
        client.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 60, ADDRESS))).join();
        savedNames.add(name);
      } catch (CompletionException e) {
        // The outcome is unknown, so the name may be present or absent.
      }
      LockSupport.parkNanos(EDIT_INTERVAL.toNanos());
    }
  }
}

package io.sablewire.checker.workload;

import static io.sablewire.checker.client.Retries.RECOVERY_TIMEOUT;
import static io.sablewire.checker.workload.OperationGenerator.pickElement;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.checker.client.ApiCaller;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.EdgeReader;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.DatabaseRead;
import io.sablewire.checker.history.Event.SyncClaim;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.history.ZoneState;
import io.sablewire.checker.model.DomainModel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The workload's reads. */
record Observer(Clients clients) {
  /** Sends one random read. Only a small domain is read as a whole. */
  void readRandomly(RandomGenerator random, EdgeReader edge, Domain domain, boolean isSmall)
      throws InterruptedException {
    String name = pickElement(random, domain.ownerNames);
    String keyName = isSmall ? null : name;
    try {
      switch (random.nextInt(10)) {
        case 0 -> edge.readOwner(domain.name);
        case 1, 2 -> edge.readKeys(domain.name, keyName, 0, false);
        case 3 ->
            domain.readSequence.accumulateAndGet(
                edge.readKeys(domain.name, keyName, domain.readSequence.get(), false).sequence(),
                Math::max);
        case 4 -> edge.queryDns(domain.name, "");
        default -> queryName(edge, domain, name);
      }
    } catch (IOException e) {
      // A node may refuse to answer at any time.
    }
  }

  /** Waits for in_sync, then reads every node at once to expose a premature claim. */
  void waitUntilInSync(Domain domain, long zoneId, long version)
      throws IOException, InterruptedException {
    Retries.waitUntil(
        "in_sync for domain=%s, version=%d".formatted(domain.name, version),
        RECOVERY_TIMEOUT,
        () -> {
          JsonNode status = clients.api().fetchChangeStatus(zoneId, version);
          boolean isInSync = status.required("status").asText().equals("in_sync");
          if (isInSync) {
            // At least one node must serve the change, however many are unreachable.
            int excludedCount = Math.min(countExcludedNodes(status), clients.edges().size() - 1);
            clients
                .history()
                .appendEvent(
                    new SyncClaim(domain.name, History.readClock(), version, false, excludedCount));
          }
          return isInSync;
        });
    try (Tasks tasks = new Tasks(clients.history())) {
      for (EdgeReader edge : clients.edges()) {
        tasks.startTask(() -> readVersion(edge, domain));
        // Only the serial shows the version of a held zone.
        tasks.startTask(() -> queryName(edge, domain, ""));
      }
    }
  }

  void scanKeys(EdgeReader edge, Domain domain) throws InterruptedException {
    try {
      edge.scanKeys(domain.name);
    } catch (IOException e) {
      // A node may refuse to answer at any time.
    }
  }

  void readEveryName(Domain domain) {
    try (Tasks tasks = new Tasks(clients.history())) {
      for (EdgeReader edge : clients.edges()) {
        domain.ownerNames.forEach(name -> tasks.startTask(() -> queryName(edge, domain, name)));
      }
    }
  }

  /** Records the build state of a domain's only zone if it is in_sync. */
  void readZoneState(Domain domain) throws InterruptedException {
    try {
      // The zone does not name unreachable nodes, so the status of its creation is read around it.
      // Each API node has its own view of which those are.
      ApiCaller api = clients.api().selectOneNode();
      JsonNode before = api.fetchChangeStatus(domain.firstZoneId, 1);
      JsonNode zone = api.fetchJson("/" + domain.firstZoneId);
      long end = History.readClock();
      JsonNode after = api.fetchChangeStatus(domain.firstZoneId, 1);
      if (isZoneInSync(zone) && countExcludedNodes(before) + countExcludedNodes(after) == 0) {
        clients
            .history()
            .appendEvent(
                new SyncClaim(domain.name, end, zone.required("version").asLong(), true, 0));
      }
    } catch (IOException e) {
      // The API may be unavailable.
    }
  }

  /** Records the database's and each node's state after the last write. Writes nothing itself. */
  void recordFinalState(Domain domain, long deadline) throws IOException, InterruptedException {
    int shard = Retries.callUntilSuccess(() -> clients.database().findShard(domain.firstZoneId));
    long version =
        Retries.callUntilSuccess(() -> clients.database().readVersion(shard, domain.name));
    List<ZoneState> zones = Retries.callUntilSuccess(() -> clients.api().readZones(domain.name));
    clients.history().appendEvent(new DatabaseRead(domain.name, version, zones));
    List<Long> unexplainedVersions =
        LongStream.rangeClosed(1, version)
            .filter(number -> !domain.savedVersions.contains(number))
            .boxed()
            .toList();
    if (!unexplainedVersions.isEmpty()) {
      Retries.callUntilSuccess(
              () -> clients.database().readChanges(shard, domain.name, unexplainedVersions))
          .forEach(clients.history()::appendEvent);
    }
    for (EdgeReader edge : clients.edges()) {
      try {
        Retries.waitUntil(
            "node=%s to serve domain=%s at version=%d, in_sync"
                .formatted(edge.node().name(), domain.name, version),
            Duration.ofMillis((deadline - History.readClock()) / 1000),
            () -> edge.readOwner(domain.name).version() >= version && areZonesInSync(zones));
      } catch (IOException e) {
        clients.history().appendViolation(Promise.DURABLE, e.toString());
      }
      Retries.callUntilSuccess(() -> edge.readKeys(domain.name, null, 0, true));
    }
  }

  private boolean areZonesInSync(List<ZoneState> zones) throws IOException, InterruptedException {
    for (ZoneState zone : zones) {
      if (!isZoneInSync(clients.api().fetchJson("/" + zone.id()))) {
        return false;
      }
    }
    return true;
  }

  private static void queryName(EdgeReader edge, Domain domain, String name) {
    try {
      edge.queryDns(
          domain.name,
          name.equals(DomainModel.WILDCARD_NAME) ? DomainModel.WILDCARD_QUERY_NAME : name);
    } catch (IOException e) {
      // A node may refuse to answer at any time.
    }
  }

  /** Returns -1 if the node does not answer. */
  static long readVersion(EdgeReader edge, Domain domain) throws InterruptedException {
    try {
      return edge.readOwner(domain.name).version();
    } catch (IOException e) {
      return -1;
    }
  }

  private int countExcludedNodes(JsonNode status) {
    return status.required("edges_unreachable").asInt()
        + Math.max(0, clients.edges().size() - status.required("edges_total").asInt());
  }

  private static boolean isZoneInSync(JsonNode zone) {
    return zone.required("build").required("state").asText().equals("in_sync");
  }
}

package io.sablewire.checker.workload;

import static io.sablewire.checker.workload.OperationGenerator.pickElement;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.EdgeReader;
import io.sablewire.checker.client.HttpCaller;
import io.sablewire.checker.client.LogClient;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Operation;
import io.sablewire.checker.history.Operation.CreateZone;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.RebuildZone;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent clients: mixed writes to small domains and a medium one, bursts to one zone, rewrites
 * of a giant zone, timed edits on the giant's partition, signed updates, and readers of every edge
 * node.
 */
public final class Workload {
  static final int SAMPLED_NAME_COUNT = 40;
  private static final int NEIGHBOR_COUNT = 3;
  private static final int PROBE_RATE = 20;
  private static final int PROBE_HTTP_THREAD_COUNT = 16;
  private static final int GIANT_WRITE_RATE = 10;
  private static final int JOB_POLL_RATE = 5;
  private static final double GIANT_SCAN_RATE = 0.5;
  private static final int MEDIUM_WRITE_RATE = 4;
  private static final int MEDIUM_READ_RATE = 4;
  private static final int SIGNED_UPDATE_RATE = 2;
  private static final int REQUEST_COPY_RATE = 10;
  private static final int EXPIRED_WRITE_RATE = 2;
  private static final int BURST_EDITS_PER_COPY = 10;

  /** An import writes many keys in one batch, and its purge is a range delete. */
  private static final int MEDIUM_NAME_COUNT = 150;

  private static final double BURST_RATE = 0.1;
  private static final double REWRITE_RATE = 0.5;
  private static final int MAX_RUNNING_WRITES = 512;
  private static final int MAX_RUNNING_READS = 64;
  private static final int MAX_RUNNING_SETUP_TASKS = 8;

  /** Longer than the time for which an API node retries a write whose client has gone. */
  private static final Duration LATE_WRITE_DELAY = Duration.ofSeconds(16);

  private final Clients clients;
  private final WorkloadOptions options;
  private final SplittableRandom seeds;
  private final Writer writer;
  private final LateRequests lateRequests;
  private final Observer observer;
  private final OperationGenerator generator = new OperationGenerator();
  private final String suffix = "." + UUID.randomUUID() + ".checker.test.";
  private final List<Domain> allDomains = new ArrayList<>();
  private final List<Domain> smallDomains = new ArrayList<>();
  private final List<Domain> neighbors = new ArrayList<>();
  private final AtomicInteger startedRewriteCount = new AtomicInteger();
  private final AtomicInteger finishedRewriteCount = new AtomicInteger();
  private final AtomicBoolean hasRewrittenGiant = new AtomicBoolean();
  private final AtomicLong lastUnknownTime = new AtomicLong();
  private final Domain giant;
  // The others change only by imports.
  private final List<String> editedGiantNames;
  private final Domain burstDomain;
  private final Domain mediumDomain;
  private final Domain rollbackDomain;

  /** The zone that is rewritten continually. */
  public record Giant(String domain, long zoneId) {}

  /** What happens while the load runs. The load ends when it returns. */
  public interface Scenario {
    void run(Giant giant) throws Exception;
  }

  public Workload(Clients clients, WorkloadOptions options, long seed) {
    this.clients = clients;
    this.options = options;
    seeds = new SplittableRandom(seed);
    lateRequests = new LateRequests(clients);
    writer = new Writer(clients, lastUnknownTime, lateRequests);
    observer = new Observer(clients);
    giant = addDomain("giant", listNames(options.giantNameCount / SAMPLED_NAME_COUNT));
    editedGiantNames =
        IntStream.range(0, SAMPLED_NAME_COUNT)
            .filter(index -> index % 4 != 0)
            .mapToObj(giant.ownerNames::get)
            .toList();
    burstDomain = addDomain("burst", listNames(1));
    mediumDomain = addDomain("medium", OperationGenerator.TEXT_NAMES);
    rollbackDomain = addDomain("rollback", listNames(1));
  }

  /** Creates the domains, runs the load during {@code scenario}, and records the final state. */
  public void runLoad(Scenario scenario) throws Exception {
    createDomains();
    try (Tasks watchers = new Tasks(clients.history())) {
      new CounterWatch(clients).startWatching(watchers);
      SignedUpdater updater =
          SignedUpdater.listAddresses(clients).isEmpty()
              ? null
              : new SignedUpdater(clients, "signed" + suffix);
      runClients(scenario, updater);
      recordFinalState();
      if (updater != null) {
        updater.checkVersion();
      }
    }
  }

  private void runClients(Scenario scenario, @Nullable SignedUpdater updater) throws Exception {
    // Timed edits have their own connections and platform threads. Otherwise they would queue
    // behind thousands of writers, and measure this process instead of the cluster.
    // Readers are closed last, so that they also see the writes that finish after the scenario.
    try (ExecutorService probeExecutor = Executors.newFixedThreadPool(PROBE_HTTP_THREAD_COUNT);
        HttpCaller probeHttp = new HttpCaller(clients.cluster(), probeExecutor);
        Tasks readers = new Tasks(clients.history());
        Tasks pollers = new Tasks(clients.history(), Executors.newCachedThreadPool());
        Tasks timedEdits = new Tasks(clients.history(), Executors.newCachedThreadPool());
        Tasks tasks = new Tasks(clients.history())) {
      Clients probeClients = clients.withHttp(probeHttp);
      Writer probeWriter = new Writer(probeClients, lastUnknownTime, lateRequests);
      List<NeighborProbe> probes =
          neighbors.stream()
              .map(domain -> new NeighborProbe(probeClients, domain, pollers))
              .toList();
      int maxWrites = Math.max(MAX_RUNNING_WRITES, options.writeRate / 4);
      tasks.startPeriodicTask(seeds.split(), options.writeRate, maxWrites, this::writeSmallDomain);
      tasks.startPeriodicTask(seeds.split(), BURST_RATE, 1, this::sendBurst);
      tasks.startPeriodicTask(seeds.split(), REWRITE_RATE, 2, this::rewriteGiant);
      tasks.startPeriodicTask(seeds.split(), GIANT_WRITE_RATE, MAX_RUNNING_READS, this::editGiant);
      JobWatch jobs = new JobWatch(clients, giant);
      readers.startPeriodicTask(seeds.split(), JOB_POLL_RATE, 1, (_, _) -> jobs.pollJobs());
      readers.startPeriodicTask(
          seeds.split(),
          GIANT_SCAN_RATE,
          2,
          (random, _) -> observer.scanKeys(pickElement(random, clients.edges()), giant));
      timedEdits.startPeriodicTask(
          seeds.split(),
          PROBE_RATE,
          4096,
          (random, scheduledTime) -> editNeighbor(random, scheduledTime, probeWriter, probes));
      for (EdgeReader edge : clients.edges()) {
        readers.startPeriodicTask(
            seeds.split(),
            options.readRate,
            MAX_RUNNING_READS,
            (random, _) -> readEdge(random, edge));
      }
      tasks.startPeriodicTask(
          seeds.split(),
          MEDIUM_WRITE_RATE,
          MAX_RUNNING_READS,
          (random, _) ->
              writer.submitWrite(
                  mediumDomain,
                  generator.createOperationOrImport(random, mediumDomain, MEDIUM_NAME_COUNT)));
      tasks.startPeriodicTask(
          seeds.split(), MEDIUM_WRITE_RATE, MAX_RUNNING_READS, this::writeRollbackDomain);
      for (EdgeReader edge : clients.edges()) {
        for (Domain domain : List.of(mediumDomain, rollbackDomain)) {
          readers.startPeriodicTask(
              seeds.split(),
              MEDIUM_READ_RATE,
              MAX_RUNNING_READS,
              (random, _) -> observer.readRandomly(random, edge, domain, true));
        }
      }
      startLateRequests(tasks);
      if (updater != null) {
        tasks.startPeriodicTask(
            seeds.split(), SIGNED_UPDATE_RATE, 1, (random, _) -> updater.sendUpdate(random));
      }
      scenario.run(new Giant(giant.name, giant.firstZoneId));
    }
  }

  private void startLateRequests(Tasks tasks) {
    tasks.startPeriodicTask(
        seeds.split(),
        REQUEST_COPY_RATE,
        MAX_RUNNING_SETUP_TASKS,
        (random, _) -> lateRequests.repeatRandomWrite(random));
    tasks.startPeriodicTask(
        seeds.split(),
        EXPIRED_WRITE_RATE,
        MAX_RUNNING_SETUP_TASKS,
        (random, _) ->
            lateRequests.sendExpiredWrite(
                burstDomain,
                generator.createTextEdit(random, burstDomain.firstZoneId, burstDomain.ownerNames)));
  }

  private void recordFinalState() throws InterruptedException {
    Thread.sleep(
        LATE_WRITE_DELAY.minusMillis((History.readClock() - lastUnknownTime.get()) / 1000));
    long deadline = History.readClock() + Retries.RECOVERY_TIMEOUT.toMillis() * 1000;
    Semaphore permits = new Semaphore(MAX_RUNNING_SETUP_TASKS);
    try (Tasks tasks = new Tasks(clients.history())) {
      for (Domain domain : allDomains) {
        tasks.startTask(permits, () -> observer.recordFinalState(domain, deadline));
      }
    }
  }

  private void createDomains() throws IOException, InterruptedException {
    for (int index = 0; index < options.domainCount; index++) {
      smallDomains.add(addDomain("small" + index, OperationGenerator.TEXT_NAMES));
    }
    Semaphore permits = new Semaphore(MAX_RUNNING_SETUP_TASKS);
    try (Tasks tasks = new Tasks(clients.history())) {
      for (Domain domain : allDomains) {
        tasks.startTask(permits, () -> createFirstZone(domain));
      }
    }
    while (neighbors.size() < NEIGHBOR_COUNT) {
      Domain candidate = addDomain("neighbor" + allDomains.size(), List.of("n0"));
      createFirstZone(candidate);
      // The low byte of a zone id is its logical partition.
      if ((candidate.firstZoneId - giant.firstZoneId) % LogClient.CHANGE_PARTITION_COUNT == 0) {
        neighbors.add(candidate);
      }
    }
  }

  private Domain addDomain(String label, List<String> ownerNames) {
    allDomains.add(new Domain(label + suffix, ownerNames));
    return allDomains.getLast();
  }

  private void createFirstZone(Domain domain) throws IOException, InterruptedException {
    writer.submitWrite(domain, new CreateZone("checker-0", "active"));
    domain.firstZoneId = domain.zoneIds.iterator().next();
  }

  private void writeSmallDomain(SplittableRandom random, long unusedTime) throws Exception {
    Domain domain = pickSmallDomain(random);
    Operation operation = generator.createOperation(random, domain);
    OptionalLong version = writer.submitWrite(domain, operation);
    if (version.isPresent()
        && operation instanceof EditRecords edit
        && random.nextInt(options.writeRate) < PROBE_RATE) {
      observer.waitUntilInSync(domain, edit.zoneId(), version.getAsLong());
    }
  }

  private void writeRollbackDomain(SplittableRandom random, long unusedTime) throws Exception {
    Domain domain = rollbackDomain;
    writer.submitWrite(
        domain,
        random.nextInt(3) == 0
            ? generator.createImportOrRollback(random, domain, SAMPLED_NAME_COUNT)
            : generator.createKeptEdit(random, domain.firstZoneId, domain.ownerNames));
  }

  private void sendBurst(SplittableRandom random, long unusedTime) throws InterruptedException {
    List<String> names = IntStream.range(0, 500).mapToObj(index -> "n" + index).toList();
    Semaphore permits = new Semaphore(128);
    try (Tasks tasks = new Tasks(clients.history())) {
      for (int index = 0; index < options.burstSize; index++) {
        Operation edit = generator.createTextEdit(random, burstDomain.firstZoneId, names);
        if (index % BURST_EDITS_PER_COPY == 0) {
          tasks.startTask(permits, () -> writer.submitEditTwice(burstDomain, edit));
        } else {
          tasks.startTask(permits, () -> writer.submitWrite(burstDomain, edit));
        }
      }
    }
  }

  private void rewriteGiant(SplittableRandom random, long unusedTime) throws Exception {
    OptionalLong version =
        writer.submitWrite(
            giant,
            hasRewrittenGiant.getAndSet(true) && random.nextInt(8) == 0
                ? new RebuildZone(giant.firstZoneId)
                : generator.createImportOrRollback(random, giant, options.giantNameCount));
    if (version.isPresent()) {
      startedRewriteCount.incrementAndGet();
      try {
        observer.waitUntilInSync(giant, giant.firstZoneId, version.getAsLong());
      } finally {
        finishedRewriteCount.incrementAndGet();
      }
      observer.readEveryName(giant);
      observer.scanKeys(pickElement(random, clients.edges()), giant);
    }
  }

  private void editGiant(SplittableRandom random, long unusedTime) throws Exception {
    OptionalLong version =
        writer.submitWrite(
            giant, generator.createKeptEdit(random, giant.firstZoneId, editedGiantNames));
    if (version.isPresent()) {
      observer.waitUntilInSync(giant, giant.firstZoneId, version.getAsLong());
      observer.readZoneState(giant);
    }
  }

  private void editNeighbor(
      SplittableRandom random, long scheduledTime, Writer probeWriter, List<NeighborProbe> probes)
      throws Exception {
    NeighborProbe probe = pickElement(random, probes);
    Domain domain = probe.getDomain();
    int earlierRewriteCount = finishedRewriteCount.get();
    Operation edit = generator.createTextEdit(random, domain.firstZoneId, domain.ownerNames);
    probe.addSample(
        probeWriter.submitWrite(domain, edit).orElseThrow(),
        scheduledTime,
        () -> startedRewriteCount.get() > earlierRewriteCount);
  }

  private void readEdge(RandomGenerator random, EdgeReader edge) throws InterruptedException {
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> observer.readRandomly(random, edge, giant, false);
      case 3 -> observer.readRandomly(random, edge, burstDomain, false);
      default -> observer.readRandomly(random, edge, pickSmallDomain(random), true);
    }
  }

  /** Prefers low indexes, so that some domains have concurrent writes and others are idle. */
  private Domain pickSmallDomain(RandomGenerator random) {
    return smallDomains.get((int) (Math.pow(random.nextDouble(), 3) * smallDomains.size()));
  }

  private static List<String> listNames(int stride) {
    return IntStream.range(0, SAMPLED_NAME_COUNT)
        .mapToObj(index -> "n" + (index * stride + index % 10 % stride))
        .toList();
  }
}

package io.sablewire.edge.bound;

import static io.sablewire.store.format.LogIdentity.POSITION_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.WitnessRpc.WitnessReply;
import io.sablewire.store.proto.WitnessRpc.WitnessRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Relays that run the product's {@link ServedBound} and {@link WitnessTable}, with simulated
 * clocks, disks, links and origin. The first five relays are the witnesses of all. Each step checks
 * that no relay serves a position below one that it has served.
 */
final class FleetSimulation {
  private static final Duration STEP = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int WITNESS_COUNT = 5;

  /** Each replaces one part of the rule by a plausible alternative. */
  enum Bug {
    NONE,
    TRUSTS_REACHABLE_PEERS,
    STORES_BOUND_ON_DISK,
    FORGETS_PUBLICATION_AT_RESTART,
    SKIPS_REVOCATION,
    SKIPS_REVOCATION_AFTER_BARRIER,
    QUORUMS_DO_NOT_INTERSECT,
    WITNESS_IGNORES_TICKETS,
    WITNESS_NEVER_EXPIRES,
    IGNORES_LOG_ID
  }

  enum Disk {
    CURRENT,
    OLD,
    EMPTY
  }

  static final class RegressionException extends RuntimeException {
    RegressionException(String message) {
      super(message);
    }
  }

  private record DiskCopy(AppliedPosition applied, ServedBound.@Nullable State state) {}

  private record Event(long dueNanos, long sequence, Runnable action) {}

  final class Relay {
    final int index;
    boolean reachesOrigin = true;
    // Relays reach each other if these are equal.
    int partition;
    boolean isServing;
    AppliedPosition applied = AppliedPosition.getDefaultInstance();

    private final List<Relay> witnesses = new ArrayList<>();
    private final List<DiskCopy> diskCopies = new ArrayList<>();
    private final double clockRate = 0.96 + random.nextDouble(0.08);
    private AppliedPosition highestServed = AppliedPosition.getDefaultInstance();
    private ServedBound.@Nullable State memory;
    // Both are null while the process is down.
    private @Nullable ServedBound bound;
    private @Nullable WitnessTable table;
    private @Nullable AppliedPosition barrier;
    private long currentNanos;

    Relay(int index) {
      this.index = index;
    }

    boolean isRunning() {
      return bound != null;
    }

    void copyDisk() {
      diskCopies.add(new DiskCopy(applied, memory));
    }

    void stop(boolean reboots, Disk disk) {
      bound = null;
      table = null;
      barrier = null;
      isServing = false;
      DiskCopy restored =
          disk == Disk.CURRENT
              ? new DiskCopy(applied, memory)
              : disk == Disk.OLD && !diskCopies.isEmpty()
                  ? diskCopies.get(random.nextInt(diskCopies.size()))
                  : new DiskCopy(AppliedPosition.getDefaultInstance(), null);
      applied = restored.applied();
      memory = bug == Bug.STORES_BOUND_ON_DISK ? restored.state() : reboots ? null : memory;
      if (bug == Bug.FORGETS_PUBLICATION_AT_RESTART && memory != null) {
        memory = new ServedBound.State(memory.bound(), false);
      }
    }

    void start() {
      ServedBound.Quorums quorums = ServedBound.Quorums.create(witnesses.size());
      if (bug == Bug.QUORUMS_DO_NOT_INTERSECT) {
        quorums =
            new ServedBound.Quorums(
                witnesses.size(), quorums.readCount() - 1, quorums.revocationCount());
      }
      bound =
          new ServedBound(
              "relay-" + index, quorums, memory, state -> memory = state, createClock(clockRate));
      table =
          new WitnessTable(
              random.nextLong(), createClock(bug == Bug.WITNESS_NEVER_EXPIRES ? 0 : clockRate));
    }

    private void runStep(ServedBound rule) {
      AppliedPosition target = findNewestReachable();
      if (reachesOrigin && !isServing && barrier == null && random.nextInt(4) == 0) {
        appendRecord();
        barrier = head;
      }
      boolean isBehind = POSITION_ORDER.compare(applied, target) < 0;
      // Frames arrive at different times, so one relay may have some that no other has.
      if (isBehind && random.nextInt(3) > 0 && (!isServing || tryRaise(rule, target))) {
        applied = target;
      }
      if (reachesOrigin && applied.equals(head)) {
        currentNanos = nowNanos;
      }
      if (!isServing && applied.getPosition() > 0) {
        boolean hasPassed = barrier != null && POSITION_ORDER.compare(applied, barrier) >= 0;
        if (hasPassed && bug == Bug.SKIPS_REVOCATION_AFTER_BARRIER && rule.getBound() == null) {
          memory = new ServedBound.State(applied, false);
          start();
          isServing = true;
        } else {
          isServing = (hasPassed || (!isBehind && isProven(rule))) && tryRaise(rule, applied);
          startsWithoutBarrier += isServing && !hasPassed ? 1 : 0;
        }
      }
      checkMonotonicity();
      for (ServedBound.Call call : rule.pollCalls(Duration.ofNanos(nowNanos - currentNanos))) {
        sendCall(rule, call);
      }
    }

    private boolean tryRaise(ServedBound rule, AppliedPosition position) {
      return rule.tryRaise(position) || bug == Bug.SKIPS_REVOCATION;
    }

    private boolean isProven(ServedBound rule) {
      AppliedPosition served = rule.getBound();
      if (bug == Bug.IGNORES_LOG_ID) {
        return served != null && applied.getPosition() >= served.getPosition();
      }
      return rule.isCoveredBy(applied)
          || (bug == Bug.TRUSTS_REACHABLE_PEERS
              && relays.stream().allMatch(peer -> peer.index == index || canReadFrom(peer)));
    }

    private boolean canReadFrom(Relay peer) {
      return peer.isServing && peer.partition == partition;
    }

    private AppliedPosition findNewestReachable() {
      return reachesOrigin
          ? head
          : relays.stream()
              .filter(this::canReadFrom)
              .map(peer -> peer.applied)
              .max(POSITION_ORDER)
              .orElse(applied);
    }

    private void checkMonotonicity() {
      if (!isServing) {
        return;
      }
      if (POSITION_ORDER.compare(applied, highestServed) < 0) {
        throw new RegressionException(
            "seed=%d: relay=%d serves %d/%d after %d/%d"
                .formatted(
                    seed,
                    index,
                    applied.getLogId(),
                    applied.getPosition(),
                    highestServed.getLogId(),
                    highestServed.getPosition()));
      }
      highestServed = applied;
    }

    /** The request may arrive after its timeout, and after a restart of either end. */
    private void sendCall(ServedBound rule, ServedBound.Call call) {
      Relay witness = witnesses.get(call.witnessIndex());
      boolean[] hasEnded = {false};
      if (witness.partition == partition) {
        schedule(
            drawDelay(),
            () -> {
              WitnessReply reply = witness.handleRequest(call.request());
              schedule(
                  drawDelay(),
                  () -> {
                    if (!hasEnded[0]) {
                      hasEnded[0] = true;
                      rule.handleReply(call, isCurrentProcess(rule) ? reply : null);
                    }
                  });
            });
      }
      schedule(
          CALL_TIMEOUT,
          () -> {
            if (!hasEnded[0]) {
              hasEnded[0] = true;
              rule.handleReply(call, null);
            }
          });
    }

    private boolean isCurrentProcess(ServedBound rule) {
      return rule.equals(bound);
    }

    private @Nullable WitnessReply handleRequest(WitnessRequest request) {
      if (table == null) {
        return null;
      }
      if (bug != Bug.WITNESS_IGNORES_TICKETS) {
        return table.handleRequest(request);
      }
      WitnessReply fresh = table.handleRequest(WitnessRequest.getDefaultInstance());
      return table.handleRequest(request.toBuilder().setTicket(fresh.getTicket()).build());
    }
  }

  final List<Relay> relays;
  int startsWithoutBarrier;
  int lateMessagePercent;

  private final long seed;
  private final Bug bug;
  private final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
  private AppliedPosition head = AppliedPosition.newBuilder().setLogId(1).build();
  private long nowNanos;
  private long eventCount;

  FleetSimulation(long seed, int relayCount, Bug bug) {
    this.seed = seed;
    this.bug = bug;
    random = new Random(seed);
    relays = IntStream.range(0, relayCount).mapToObj(Relay::new).toList();
    for (Relay relay : relays) {
      relays.stream()
          .limit(WITNESS_COUNT)
          .filter(other -> other.index != relay.index)
          .forEach(relay.witnesses::add);
      relay.start();
    }
  }

  private Ticker createClock(double rate) {
    long offsetNanos = random.nextLong();
    return new Ticker() {
      @Override
      public long read() {
        return offsetNanos + (long) (nowNanos * rate);
      }
    };
  }

  private Duration drawDelay() {
    return Duration.ofMillis(
        random.nextInt(random.nextInt(100) < lateMessagePercent ? 30_000 : 200));
  }

  private void schedule(Duration delay, Runnable action) {
    events.add(new Event(nowNanos + delay.toNanos(), eventCount++, action));
  }

  private void appendRecord() {
    head = head.toBuilder().setPosition(head.getPosition() + 1).build();
  }

  void setOriginReachable(boolean isReachable) {
    relays.forEach(relay -> relay.reachesOrigin = isReachable);
  }

  /** The origin appends records all the time, whoever reaches it. */
  void runFor(Duration duration) {
    for (long step = duration.dividedBy(STEP); step > 0; step--) {
      nowNanos += STEP.toNanos();
      while (!events.isEmpty() && events.element().dueNanos() <= nowNanos) {
        events.remove().action().run();
      }
      if (random.nextBoolean()) {
        appendRecord();
      }
      for (Relay relay : relays) {
        if (relay.isRunning()) {
          relay.runStep(requireNonNull(relay.bound));
        }
      }
    }
  }

  /** Injects {@code faultCount} faults, and then repairs all. */
  void runRandomFaults(int faultCount) {
    lateMessagePercent = random.nextInt(3) * 10;
    for (int index = 0; index < faultCount; index++) {
      // Regressions need several faults of one relay, so the first gets most.
      injectFault(relays.get(random.nextInt(3) > 0 ? 0 : random.nextInt(relays.size())));
      runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 2000 : 12_000)));
    }
    lateMessagePercent = 0;
    setOriginReachable(true);
    relays.forEach(relay -> relay.partition = 0);
    relays.stream().filter(relay -> !relay.isRunning()).forEach(Relay::start);
  }

  private void injectFault(Relay relay) {
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> setOriginReachable(false);
      case 3 -> setOriginReachable(true);
      case 4 -> relay.reachesOrigin = !relay.reachesOrigin;
      case 5 -> relays.forEach(other -> other.partition = random.nextInt(2));
      case 6, 7 -> relays.forEach(other -> other.partition = 0);
      case 8 -> relays.forEach(Relay::copyDisk);
      case 9 -> relay.stop(random.nextBoolean(), drawDisk());
      case 10 -> relays.stream().filter(other -> !other.isRunning()).forEach(Relay::start);
      case 11, 12, 13 -> restart(relay);
      case 14 -> relays.forEach(this::restart);
      case 15 -> restartRolling();
      case 16 -> restartLog();
      default -> connectOnlyToOrigin(relay);
    }
  }

  private Disk drawDisk() {
    return Disk.values()[random.nextInt(Disk.values().length)];
  }

  private void restart(Relay relay) {
    relay.stop(random.nextBoolean(), drawDisk());
    relay.start();
  }

  private void restartRolling() {
    for (Relay relay : relays) {
      restart(relay);
      runFor(Duration.ofSeconds(4));
    }
  }

  /** After Kafka and all roots have lost their data, positions begin again in a higher log. */
  private void restartLog() {
    head = AppliedPosition.newBuilder().setLogId(head.getLogId() + 1).setPosition(1).build();
    // A barrier of the previous log is renewed.
    relays.forEach(relay -> relay.barrier = null);
  }

  /** The relay gets frames that no peer has, loses them, and then reaches only its peers. */
  private void connectOnlyToOrigin(Relay relay) {
    relay.partition = 1 + random.nextInt(2);
    relay.reachesOrigin = true;
    if (random.nextBoolean()) {
      restart(relay);
    }
    runFor(
        random.nextInt(10) == 0
            ? ServedBound.EXPIRY_TIME.plusSeconds(20)
            : Duration.ofMillis(random.nextInt(4000)));
    relay.reachesOrigin = false;
    restart(relay);
    relay.partition = 0;
  }
}

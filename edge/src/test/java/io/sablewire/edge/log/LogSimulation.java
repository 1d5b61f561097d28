package io.sablewire.edge.log;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.sablewire.edge.log.MemoryStorage.Disk;
import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs members on a simulated clock, network and disks. The seed determines everything.
 *
 * <p>Any number of members may crash, pause or be cut off. One at a time may start with an empty
 * disk or any earlier copy of its own; the next may do so once it has caught up. A time unit stands
 * for a millisecond.
 */
final class LogSimulation {
  static final long ELECTION_TIMEOUT = 100;
  private static final long SLOW_SYNC_TIME = 30;
  private static final long FAULT_TIME = 4000;
  private static final long RECOVERY_TIME = 20 * ELECTION_TIMEOUT;

  /** A defect that the simulation plants in the messages or disks, to show that it finds it. */
  enum PlantedBug {
    NONE,
    /** A restarted member votes by its own log, as in plain Raft. */
    RECOVERY_IGNORES_LOGS,
    RECOVERY_IGNORES_PROMISES,
    /** A recovery ends with the first reply. */
    RECOVERY_ASKS_ONE_PEER,
    /** A follower stores entries that the leader sent before it restarted. */
    SESSIONS_NEVER_END,
    VOTES_IGNORE_LOGS,
    /** A crash undoes the last sync. */
    SYNC_IS_DELAYED,
    /** The operator also confirms a disk that is old or empty. */
    OLD_DISK_IS_CONFIRMED
  }

  private record Event(long time, long sequence, Runnable action) {}

  private static final class Node {
    final int index;
    final List<Disk> earlierDisks = new ArrayList<>(List.of(Disk.EMPTY));
    MemoryStorage storage = new MemoryStorage(Disk.EMPTY);
    @Nullable LogMember member;
    long pauseEndTime;
    long slowDiskEndTime;
    // How far slow syncs have moved this node's clock ahead. Safety needs no common clock.
    long clockLead;
    long checkedPosition;
    boolean isFlushScheduled;

    Node(int index) {
      this.index = index;
    }
  }

  private final long seed;
  private final PlantedBug bug;
  private final SplittableRandom random;
  private final List<Node> nodes;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::sequence));
  private final Map<Long, TermEntry> committedEntries = new HashMap<>();
  // By sender and receiver: until when messages are dropped, and until when they are held.
  private final long[][] cutEndTimes;
  private final long[][] holdEndTimes;
  // The node that makes most proposals, if any.
  private final @Nullable Node busyNode;
  // Whether an operator confirms the current disks of waiting members.
  private final boolean hasOperator;
  private final int lossPercent;
  private final int meanFaultGap;
  private long now;
  private long eventCount;
  private long frameCount;
  private long maxCommitPosition;
  private int lostDiskCount;
  private boolean isSessionFixed;
  // The node whose disk may lack what it has promised or acknowledged, and since when.
  private @Nullable Node damagedNode;
  private long damagedFrameCount;

  LogSimulation(long seed, int memberCount, PlantedBug bug) {
    this(seed, memberCount, bug, bug == PlantedBug.OLD_DISK_IS_CONFIRMED);
  }

  LogSimulation(long seed, int memberCount, PlantedBug bug, boolean hasOperator) {
    this.hasOperator = hasOperator;
    this.seed = seed;
    this.bug = bug;
    random = new SplittableRandom(seed);
    nodes = IntStream.range(0, memberCount).mapToObj(Node::new).toList();
    cutEndTimes = new long[memberCount][memberCount];
    holdEndTimes = new long[memberCount][memberCount];
    busyNode = random.nextBoolean() ? drawNode() : null;
    lossPercent = random.nextBoolean() ? 0 : random.nextInt(10);
    meanFaultGap = 10 << random.nextInt(5);
  }

  long getMaxCommitPosition() {
    return maxCommitPosition;
  }

  /** Returns whether one node has made most proposals, and another one leads. */
  boolean isLeaderMisplaced() {
    return busyNode != null && requireNonNull(busyNode.member).getLeaderIndex() != busyNode.index;
  }

  int getLostDiskCount() {
    return lostDiskCount;
  }

  /** Throws an {@link AssertionError} that names the violated invariant and the seed. */
  void run() {
    for (Node node : nodes) {
      startNode(node, Disk.EMPTY);
      repeatAction(5, () -> scheduleFlush(node));
    }
    repeatAction(12, this::proposeEntry);
    repeatAction(meanFaultGap, this::injectFault);
    if (hasOperator) {
      repeatAction(10, this::confirmDisk);
    }
    runUntil(FAULT_TIME + RECOVERY_TIME);
    long position = maxCommitPosition;
    runUntil(now + 3 * ELECTION_TIMEOUT);
    for (Node node : nodes) {
      checkInvariant(node.checkedPosition > position, "PROGRESS", node);
    }
  }

  private void runUntil(long endTime) {
    while (events.element().time() <= endTime) {
      Event event = events.remove();
      now = event.time();
      event.action().run();
    }
  }

  private void scheduleAction(long time, Runnable action) {
    events.add(new Event(Math.max(now, time), eventCount++, action));
  }

  private void repeatAction(int meanGap, Runnable action) {
    scheduleAction(
        now + 1 + random.nextInt(2 * meanGap),
        () -> {
          action.run();
          repeatAction(meanGap, action);
        });
  }

  private Node drawNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private ByteString createFrame() {
    return ByteString.copyFrom(Longs.toByteArray(++frameCount));
  }

  private void proposeEntry() {
    Node node = busyNode == null || random.nextInt(10) == 0 ? drawNode() : busyNode;
    if (node.member != null && node.pauseEndTime <= now) {
      node.member.proposeEntries(List.of(TermEntry.newBuilder().setFrame(createFrame()).build()));
      scheduleFlush(node);
    }
  }

  private void confirmDisk() {
    Node node = drawNode();
    if (node.member != null
        && (!node.equals(damagedNode) || bug == PlantedBug.OLD_DISK_IS_CONFIRMED)) {
      node.member.trustStorage();
    }
  }

  private void injectFault() {
    if (now >= FAULT_TIME) {
      return;
    }
    Node node = drawNode();
    Node other = drawNode();
    long endTime = now + 1 + random.nextLong(ELECTION_TIMEOUT << random.nextInt(4));
    switch (random.nextInt(15)) {
      case 0, 1, 2 -> crashNode(node);
      case 3 -> node.pauseEndTime = endTime;
      case 4 -> cutEndTimes[node.index][other.index] = endTime;
      case 5, 6 -> holdEndTimes[node.index][other.index] = endTime;
      case 7 -> {
        for (Node peer : nodes) {
          cutEndTimes[node.index][peer.index] = endTime;
          cutEndTimes[peer.index][node.index] = endTime;
        }
      }
      case 8 -> node.storage.dropEntries(node.checkedPosition - random.nextInt(3));
      case 9 -> node.slowDiskEndTime = endTime;
      case 10, 11 -> {
        // The node's last messages outlive it, and those of its next process overtake them.
        Arrays.fill(holdEndTimes[node.index], endTime);
        scheduleAction(
            now + random.nextInt(30),
            () -> {
              crashNode(node);
              Arrays.fill(holdEndTimes[node.index], 0);
              cutEndTimes[other.index][drawNode().index] = endTime;
            });
      }
      case 12, 13 -> {
        // The others elect a successor, of whom the node never hears, and a voter crashes.
        Node voter = drawNode();
        long crashTime = now + 10 + random.nextInt(50);
        for (Node peer : nodes) {
          cutEndTimes[node.index][peer.index] = peer.equals(voter) ? crashTime : endTime;
          cutEndTimes[peer.index][node.index] = peer.equals(voter) ? crashTime : endTime;
          if (peer.member != null && !peer.equals(node)) {
            peer.member.handleDisconnection(node.index);
          }
        }
        scheduleAction(crashTime, () -> crashNode(voter));
      }
      default -> {
        if (random.nextInt(4) == 0) {
          nodes.forEach(this::crashNode);
        } else if (node.member != null && !node.equals(other)) {
          node.member.handleDisconnection(other.index);
        }
      }
    }
  }

  private void crashNode(Node node) {
    if (node.member == null) {
      return;
    }
    node.member = null;
    Disk disk = node.storage.getDisk();
    int diskCount = node.earlierDisks.size();
    if (bug == PlantedBug.SYNC_IS_DELAYED) {
      disk = node.earlierDisks.get(Math.max(0, diskCount - 2));
    } else if (nodes.size() > 1
        && (damagedNode == null || damagedNode.equals(node))
        && random.nextBoolean()) {
      damagedNode = node;
      damagedFrameCount = frameCount;
      lostDiskCount++;
      int age = random.nextInt(random.nextBoolean() ? diskCount : Math.min(diskCount, 8));
      disk = random.nextInt(4) == 0 ? Disk.EMPTY : node.earlierDisks.get(diskCount - 1 - age);
    }
    Disk startDisk = disk;
    scheduleAction(
        now + random.nextLong(random.nextBoolean() ? 5 : 3 * ELECTION_TIMEOUT),
        () -> startNode(node, startDisk));
  }

  private void startNode(Node node, Disk disk) {
    node.storage = new MemoryStorage(disk);
    node.checkedPosition = 0;
    node.storage.onSync = () -> node.clockLead += now < node.slowDiskEndTime ? SLOW_SYNC_TIME : 0;
    node.clockLead = 0;
    SplittableRandom source = random.split();
    node.member =
        new LogMember(
            new MemberSettings(node.index, nodes.size(), ELECTION_TIMEOUT, 400),
            node.storage,
            () -> now + node.clockLead,
            () -> isSessionFixed ? 0 : source.nextLong(),
            this::createFrame);
  }

  /** A node handles the messages of up to 2 ms before it syncs, and can crash meanwhile. */
  private void scheduleFlush(Node node) {
    if (!node.isFlushScheduled) {
      node.isFlushScheduled = true;
      scheduleAction(now + random.nextInt(3), () -> flushNode(node));
    }
  }

  private void flushNode(Node node) {
    node.isFlushScheduled = false;
    if (node.member == null || node.pauseEndTime > now) {
      return;
    }
    for (LogMember.Envelope envelope : node.member.flush()) {
      sendMessage(node, nodes.get(envelope.receiverIndex()), envelope.message());
    }
    if (!node.storage.getDisk().equals(node.earlierDisks.getLast())) {
      node.earlierDisks.add(node.storage.getDisk());
    }
    checkCommittedEntries(node);
  }

  private void sendMessage(Node sender, Node receiver, MemberMessage.Builder message) {
    boolean hasFaults = now < FAULT_TIME;
    if (cutEndTimes[sender.index][receiver.index] > now
        || (hasFaults && random.nextInt(100) < lossPercent)) {
      return;
    }
    int copyCount = hasFaults && random.nextInt(50) == 0 ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long time = now + 2;
      // Later messages can overtake a held one, as those of a new connection do.
      if (hasFaults && random.nextInt(3) > 0) {
        time = Math.max(time, holdEndTimes[sender.index][receiver.index]) + random.nextInt(3);
      }
      if (hasFaults && random.nextInt(30) == 0) {
        time += random.nextLong(4 * ELECTION_TIMEOUT);
      }
      scheduleAction(time, () -> deliverMessage(sender, receiver, message.clone()));
    }
  }

  private void deliverMessage(Node sender, Node receiver, MemberMessage.Builder message) {
    LogMember member = receiver.member;
    if (receiver.pauseEndTime > now) {
      scheduleAction(receiver.pauseEndTime, () -> deliverMessage(sender, receiver, message));
    } else if (member != null) {
      plantBug(receiver, message);
      isSessionFixed = bug == PlantedBug.SESSIONS_NEVER_END && message.hasRecoveryRequest();
      member.handleMessage(sender.index, message.build());
      isSessionFixed = false;
      if (member.getLeaderIndex() == receiver.index && message.hasEntriesReply()) {
        checkCommittedEntries(receiver);
      }
      scheduleFlush(receiver);
    }
  }

  private void plantBug(Node receiver, MemberMessage.Builder message) {
    if (message.hasRecoveryReply() && bug == PlantedBug.RECOVERY_IGNORES_LOGS) {
      message.getRecoveryReplyBuilder().clearEnd();
    } else if (message.hasRecoveryReply() && bug == PlantedBug.RECOVERY_IGNORES_PROMISES) {
      message.getRecoveryReplyBuilder().clearPromisedTerm();
    } else if (message.hasRecoveryReply() && bug == PlantedBug.RECOVERY_ASKS_ONE_PEER) {
      nodes.stream()
          .filter(node -> !node.equals(receiver))
          .forEach(
              node -> requireNonNull(receiver.member).handleMessage(node.index, message.build()));
    } else if (message.hasVoteRequest() && bug == PlantedBug.VOTES_IGNORE_LOGS) {
      message.getVoteRequestBuilder().setEnd(EntryIds.createId(0, Long.MAX_VALUE));
    }
  }

  /** Checks what a replica would apply now. */
  private void checkCommittedEntries(Node node) {
    long commitPosition = node.storage.getCommitPosition();
    checkInvariant(commitPosition >= node.checkedPosition, "COMMIT_POSITION_RISES", node);
    EntryId start = node.storage.findStart();
    if (start.getPosition() > node.checkedPosition) {
      TermEntry expected = committedEntries.get(start.getPosition());
      checkInvariant(
          expected != null && expected.getTerm() == start.getTerm(), "START_IS_COMMITTED", node);
      node.checkedPosition = start.getPosition();
    }
    while (node.checkedPosition < commitPosition) {
      TermEntry entry = requireNonNull(node.storage.findEntry(++node.checkedPosition));
      TermEntry expected = committedEntries.putIfAbsent(node.checkedPosition, entry);
      checkInvariant(expected == null || expected.equals(entry), "ONE_ENTRY_PER_POSITION", node);
      // It has caught up once it has committed an entry that was proposed after its crash.
      if (node.equals(damagedNode)
          && Longs.fromByteArray(entry.getFrame().toByteArray()) > damagedFrameCount) {
        damagedNode = null;
      }
    }
    maxCommitPosition = Math.max(maxCommitPosition, commitPosition);
  }

  private void checkInvariant(boolean holds, String invariant, Node node) {
    if (!holds) {
      throw new AssertionError(
          "%s is violated: seed=%d memberCount=%d time=%d index=%d position=%d"
              .formatted(invariant, seed, nodes.size(), now, node.index, node.checkedPosition));
    }
  }
}

package io.sablewire.edge.log;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.io.File;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this root's {@link LogMember} on one thread. Each turn handles all that has arrived, and
 * syncs the disk once.
 */
public final class RootLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RootLog.class);
  private static final Duration ELECTION_TIMEOUT = Timeouts.scaleMillis(500);
  private static final long TICK_NANOS = ELECTION_TIMEOUT.toNanos() / 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration WARNING_PERIOD = Duration.ofSeconds(10);
  private static final int MAX_WINDOW_BYTES = 4 << 20;

  /** The senders' windows bound the bytes. Beyond this count, messages are dropped. */
  private static final int MAX_QUEUED_MESSAGES = 50_000;

  /** A minute of 100,000 edits a second. Replicas are flushed every 10 s at that rate. */
  private static final long RETENTION_BYTES = 512 << 20;

  /** Gives the position of the replica, at which a new log begins. */
  public interface InitialPosition {
    AppliedPosition awaitPosition() throws InterruptedException;
  }

  private final Path directory;
  private final File confirmationFile;
  private final List<HostAndPort> members;
  private final MemberSettings settings;
  private final Token appendToken;
  private final MemberLinks links;
  private final BlockingQueue<MemberMessage> inbox = new LinkedBlockingQueue<>(MAX_QUEUED_MESSAGES);
  private final Semaphore wakeUps = new Semaphore(0);
  private final RootLogWriter writer = new RootLogWriter(wakeUps::release);
  private final CommittedLog committed = new CommittedLog();
  private volatile int leaderIndex = LogMember.NO_LEADER;
  private boolean hasHadLeader;
  // If not 0, the log that a lone root begins with its first entry.
  private long restartLogId;
  private long warningDueNanos = System.nanoTime() + WARNING_PERIOD.toNanos() / 2;

  /**
   * {@code roots} lists all roots, with {@code ownAddress}, or is empty if this is the only one.
   */
  public RootLog(
      Path directory,
      HostAndPort ownAddress,
      List<HostAndPort> roots,
      StoreTransport transport,
      Token appendToken) {
    this.directory = directory;
    confirmationFile = directory.resolveSibling("disk-is-current").toFile();
    this.appendToken = appendToken;
    members =
        roots.isEmpty()
            ? List.of(ownAddress)
            : roots.stream().distinct().sorted(Comparator.comparing(Object::toString)).toList();
    if (!members.contains(ownAddress) || members.size() > MemberSettings.MAX_MEMBER_COUNT) {
      throw new UsageException(
          "With --edge-log=roots, --peers must list this root as %s, and at most %d roots",
          ownAddress, MemberSettings.MAX_MEMBER_COUNT);
    }
    settings =
        new MemberSettings(
            members.indexOf(ownAddress),
            members.size(),
            ELECTION_TIMEOUT.toNanos(),
            MAX_WINDOW_BYTES);
    links =
        new MemberLinks(
            members,
            settings,
            transport,
            appendToken,
            message -> {
              if (inbox.offer(message)) {
                wakeUps.release();
              }
            });
  }

  /** Relays have the cluster token, so the service needs the append token. */
  public BindableService createService() {
    return StoreTransport.requireAppendToken(links, appendToken);
  }

  public EdgeLogWriter getWriter() {
    return writer;
  }

  public CommittedLog getCommittedLog() {
    return committed;
  }

  public boolean isLeader() {
    return leaderIndex == settings.index();
  }

  /** Runs until interrupted. After a failure of its disk, the member starts as after a crash. */
  public void runMember(InitialPosition initialPosition) throws InterruptedException {
    // Like the replication thread: DNS queries would otherwise delay every change.
    ThreadPriority.tryRaiseCurrentThread();
    while (true) {
      try (RocksLogStorage storage = new RocksLogStorage(directory, RETENTION_BYTES)) {
        if (storage.getEnd().getPosition() == 0) {
          storage.resetTo(EntryIds.createId(initialPosition.awaitPosition().getPosition(), 0));
        }
        if (members.size() == 1 && !hasHadLeader && storage.getEnd().getPosition() > 0) {
          LOG.warn("A lone root cannot tell whether its disk is old, so it restarts the edge log");
          restartLogId = LogIdentity.createLogId(initialPosition.awaitPosition().getLogId());
        }
        runTurns(storage);
      } catch (ReplicaException e) {
        LOG.error("Reopening the edge log: {}", e.getMessage());
        leaderIndex = LogMember.NO_LEADER;
        committed.publishCommit(null, 0, -1);
        if (e.getKind() == ReplicaException.Kind.CORRUPTION) {
          Directories.deleteDirectory(directory);
        }
      }
      Thread.sleep(RETRY_DELAY);
      inbox.clear();
    }
  }

  private void runTurns(LogStorage storage) throws InterruptedException {
    LogMember member =
        new LogMember(
            settings,
            storage,
            System::nanoTime,
            new SplittableRandom(new SecureRandom().nextLong()),
            this::createFirstFrame);
    // A file from before this start may be part of an old disk.
    boolean acceptsConfirmation = !confirmationFile.exists() || confirmationFile.delete();
    long route = -1;
    while (true) {
      if (acceptsConfirmation
          && member.listAwaitedPeers().length > 0
          && confirmationFile.delete()) {
        handleConfirmation(member, storage);
      }
      links.maintainStreams();
      handleMessages(member);
      if (member.getLeaderIndex() == settings.index() && leaderIndex == settings.index()) {
        publishCommit(member, storage);
      }
      if (member.getLeaderIndex() != LogMember.NO_LEADER) {
        long newRoute =
            member.getRouteVersion() << Integer.SIZE | links.countStreams(member.getLeaderIndex());
        if (newRoute != route) {
          route = newRoute;
          proposeEntries(member, writer.listOpenProposals());
        }
        proposeEntries(member, writer.createProposals());
      }
      for (LogMember.Envelope envelope : member.flush()) {
        links.sendMessage(envelope.receiverIndex(), envelope.message());
      }
      publishCommit(member, storage);
      reportState(member, storage);
      long waitNanos = leaderIndex == LogMember.NO_LEADER ? TICK_NANOS : writer.computeWaitNanos();
      var _ = wakeUps.tryAcquire(Math.min(waitNanos, TICK_NANOS), TimeUnit.NANOSECONDS);
      wakeUps.drainPermits();
    }
  }

  private void handleConfirmation(LogMember member, LogStorage storage) {
    if (storage.getPromisedTerm() == 0) {
      LOG.error("Ignoring file={}, because this root's log is empty", confirmationFile);
    } else {
      LOG.warn("Continuing without the other roots, because of file={}", confirmationFile);
      member.trustStorage();
    }
  }

  private void handleMessages(LogMember member) {
    for (int remaining = inbox.size(); remaining > 0; remaining--) {
      MemberMessage message = inbox.remove();
      if (message.getBodyCase() == MemberMessage.BodyCase.BODY_NOT_SET) {
        member.handleDisconnection(message.getSenderIndex());
      } else {
        member.handleMessage(message.getSenderIndex(), message);
      }
    }
  }

  private static void proposeEntries(LogMember member, List<TermEntry> entries) {
    if (!entries.isEmpty()) {
      member.proposeEntries(entries);
    }
  }

  private void publishCommit(LogMember member, LogStorage storage) {
    committed.publishCommit(storage, storage.getCommitPosition(), member.getCommitAgeNanos());
    writer.resolveProposals(storage, storage.getCommitPosition());
  }

  private void reportState(LogMember member, LogStorage storage) {
    if (member.getLeaderIndex() != leaderIndex) {
      leaderIndex = member.getLeaderIndex();
      hasHadLeader = true;
      LOG.info(
          "The edge log has leader={} at position={}",
          leaderIndex == LogMember.NO_LEADER ? "none" : members.get(leaderIndex),
          storage.getEnd().getPosition());
    }
    if (System.nanoTime() - warningDueNanos > 0) {
      warningDueNanos = System.nanoTime() + WARNING_PERIOD.toNanos();
      int[] awaitedPeers = member.listAwaitedPeers();
      if (awaitedPeers.length > 0) {
        LOG.warn(
            "Waiting for roots={} to confirm the edge log. Start them, if need be with empty disks."
                + " If this disk certainly is no old copy, you can instead create file={}",
            Arrays.stream(awaitedPeers).mapToObj(members::get).toList(),
            confirmationFile);
      }
    }
  }

  private ByteString createFirstFrame() {
    return ByteString.copyFrom(
        restartLogId != 0 && !hasHadLeader
            ? Frames.encodeRestartFrame(restartLogId)
            : Frames.encodeFrame(EdgeLogWriter.createBarrier().build().toByteArray()));
  }

  @Override
  public void close() {
    writer.close();
    links.close();
  }
}

package io.sablewire.store;

import com.alipay.sofa.jraft.CliService;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.RaftServiceFactory;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.CliOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/**
 * A root of a log on SOFAJRaft, without TLS. It needs a class path of its own, for older versions
 * of Protobuf, Netty and RocksDB than the product's.
 */
final class JraftRoot extends StateMachineAdapter {
  private final RootSettings settings;
  private final ArrivalTimes times;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong applyCount = new AtomicLong();
  private volatile Node node;

  private JraftRoot(RootSettings settings) throws IOException {
    this.settings = settings;
    times = settings.openTimes();
  }

  public static void main(String[] arguments) throws Exception {
    RootSettings settings = RootSettings.parseArguments(arguments);
    JraftRoot root = new JraftRoot(settings);
    Path directory = settings.createDataDirectory();
    NodeOptions options = new NodeOptions();
    options.setLogUri(directory + "/log");
    options.setRaftMetaUri(directory + "/meta");
    options.setElectionTimeoutMs(500);
    options.getRaftOptions().setMaxElectionDelayMs(500);
    options.getRaftOptions().setSync(true);
    Configuration voters =
        new Configuration(
            IntStream.range(0, ArrivalTimes.ROOT_COUNT)
                .mapToObj(i -> PeerId.parsePeer(settings.formatAddress(i)))
                .toList());
    PeerId self = PeerId.parsePeer(settings.formatAddress(settings.index()));
    boolean rejoins = Boolean.getBoolean("rejoins");
    if (rejoins) {
      FileUtils.cleanDirectory(directory.toFile());
      self = new PeerId(self.getEndpoint(), ThreadLocalRandom.current().nextInt(1, 1 << 30));
    } else {
      options.setInitialConf(voters);
    }
    options.setFsm(root);
    root.node = new RaftGroupService("log", self, options).start();
    if (rejoins) {
      replaceVoter(voters, self);
    }
    try (ServerSocket listener =
        new ServerSocket(
            settings.basePort() + ArrivalTimes.ROOT_COUNT + settings.index(),
            50,
            InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().start(() -> root.serveWriter(socket));
      }
    }
  }

  /**
   * The rule for old disks. A restarted node cannot tell whether it has forgotten entries or votes,
   * so it starts empty under a new id, and the other two voters replace its previous id once it has
   * caught up. After two restarts at once the log stays unavailable: that case needs a further
   * rule, in which all three compare their logs.
   */
  private static void replaceVoter(Configuration seeds, PeerId self) throws InterruptedException {
    CliService cli = RaftServiceFactory.createAndInitCliService(new CliOptions());
    while (true) {
      try {
        Configuration voters = new Configuration(List.of(self));
        cli.getPeers("log", seeds).stream()
            .filter(peer -> !peer.getEndpoint().equals(self.getEndpoint()))
            .forEach(voters::addPeer);
        if (cli.changePeers("log", seeds, voters).isOk()) {
          return;
        }
      } catch (RuntimeException e) {
        System.err.println("No leader: " + e);
      }
      Thread.sleep(200);
    }
  }

  /** Replies to each frame with its log index, and closes the connection on a failure. */
  private void serveWriter(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (true) {
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        node.apply(new Task(ByteBuffer.wrap(frame), new Reply(socket)));
      }
    } catch (IOException e) {
      System.err.println("Writer disconnected: " + e);
    }
  }

  private static final class Reply implements com.alipay.sofa.jraft.Closure {
    private final Socket socket;
    long logIndex;

    Reply(Socket socket) {
      this.socket = socket;
    }

    @Override
    public void run(Status status) {
      try {
        if (status.isOk()) {
          socket.getOutputStream().write(ByteBuffer.allocate(8).putLong(logIndex).array());
        } else {
          socket.close();
        }
      } catch (IOException e) {
        System.err.println("Cannot reply: " + e);
      }
    }
  }

  @Override
  public void onApply(Iterator entries) {
    boolean isLeader = false;
    for (; entries.hasNext(); entries.next()) {
      times.recordFrame(settings.index(), entries.getIndex());
      if (entries.done() instanceof Reply reply) {
        isLeader = true;
        reply.logIndex = entries.getIndex();
        reply.run(Status.OK());
      }
    }
    if (isLeader) {
      announceCommit(applyCount.incrementAndGet(), 4);
    }
  }

  /**
   * Followers learn the commit index only from the next append or heartbeat. A read index request
   * sends a heartbeat. It is repeated for a follower that lacked the entry.
   */
  private void announceCommit(long count, int delayMillis) {
    if (count != applyCount.get() || delayMillis > 16) {
      return;
    }
    node.readIndex(
        null,
        new ReadIndexClosure() {
          @Override
          public void run(Status status, long commitIndex, byte[] context) {}
        });
    timer.schedule(
        () -> announceCommit(count, 2 * delayMillis), delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void onLeaderStart(long term) {
    times.setLeaderIndex(settings.index());
  }
}

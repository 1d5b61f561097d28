package io.sablewire.edge.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.RootLogGrpc;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams between the members. Each member opens one to every other, for its requests and their
 * replies. A message without a body is a ping, which the receiver returns. One thread sends.
 */
final class MemberLinks extends RootLogGrpc.RootLogImplBase implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberLinks.class);
  private static final long PING_PERIOD_NANOS = Timeouts.scaleMillis(100).toNanos();

  /** A new connection does not wait for TCP's retransmission backoff. */
  private static final Duration SILENCE_TIMEOUT = Timeouts.scaleMillis(1500);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private static final class Peer {
    final int index;
    final ManagedChannel channel;
    volatile @Nullable ServerStream<MemberMessage> replyStream;
    @Nullable RequestStream requestStream;
    long streamCount;
    String lastFailure = "";

    Peer(int index, ManagedChannel channel) {
      this.index = index;
      this.channel = channel;
    }
  }

  private final List<HostAndPort> members;
  private final int ownIndex;
  private final long membersHash;
  private final ClientInterceptor authorization;
  private final Consumer<MemberMessage> listener;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private long maintenanceDueNanos = System.nanoTime();

  /**
   * @param listener receives each message on an event loop, and one without a body when a working
   *     stream to its sender ends
   */
  MemberLinks(
      List<HostAndPort> members,
      MemberSettings settings,
      StoreTransport transport,
      Token appendToken,
      Consumer<MemberMessage> listener) {
    this.members = members;
    this.listener = listener;
    ownIndex = settings.index();
    membersHash = Hashing.farmHashFingerprint64().hashString(members.toString(), UTF_8).asLong();
    authorization = StoreTransport.attachAppendToken(appendToken);
    settings
        .listPeers()
        .forEach(
            index -> peers.put(index, new Peer(index, transport.openChannel(members.get(index)))));
  }

  @Override
  public void ping(MemberMessage request, StreamObserver<MemberMessage> replies) {
    replies.onNext(request);
    replies.onCompleted();
  }

  /** Drops {@code message} if there is no stream for it. */
  void sendMessage(int peerIndex, MemberMessage.Builder message) {
    Peer peer = requireNonNull(peers.get(peerIndex));
    MemberMessage built = message.setSenderIndex(ownIndex).setMembersHash(membersHash).build();
    if (built.hasRecoveryReply() || built.hasVoteReply() || built.hasEntriesReply()) {
      ServerStream<MemberMessage> stream = peer.replyStream;
      if (stream != null) {
        stream.offerMessage(built);
      }
    } else if (peer.requestStream != null && peer.requestStream.failure == null) {
      requireNonNull(peer.requestStream.requests).onNext(built);
    }
  }

  /** Returns a number that rises whenever requests to {@code peerIndex} may have been lost. */
  long countStreams(int peerIndex) {
    Peer peer = peers.get(peerIndex);
    return peer == null ? 0 : peer.streamCount;
  }

  /** Replaces the streams that have ended or are silent, and sends pings. */
  void maintainStreams() {
    long nowNanos = System.nanoTime();
    if (nowNanos - maintenanceDueNanos < 0) {
      return;
    }
    maintenanceDueNanos = nowNanos + PING_PERIOD_NANOS;
    for (Peer peer : peers.values()) {
      RequestStream stream = peer.requestStream;
      if (stream != null && stream.failure == null && stream.countSilentPeriod()) {
        stream.endStream("it is silent");
        requireNonNull(stream.requests).cancel("The member is silent", null);
        peer.channel.enterIdle();
      }
      if (stream == null || stream.failure != null) {
        reopenStream(peer);
      }
      if (requireNonNull(peer.requestStream).silentPeriodCount != 1) {
        sendMessage(peer.index, MemberMessage.newBuilder());
      }
    }
  }

  private void reopenStream(Peer peer) {
    RequestStream previous = peer.requestStream;
    String failure = previous == null ? null : previous.failure;
    if (previous != null
        && failure != null
        && (previous.hasReply || !failure.equals(peer.lastFailure))) {
      LOG.warn("Cannot replicate the log with root={}: {}", members.get(peer.index), failure);
      peer.lastFailure = failure;
    }
    peer.channel.resetConnectBackoff();
    peer.requestStream = new RequestStream(peer.index);
    peer.streamCount++;
    var _ =
        RootLogGrpc.newStub(peer.channel)
            .withInterceptors(authorization)
            .exchange(peer.requestStream);
  }

  private final class RequestStream
      implements ClientResponseObserver<MemberMessage, MemberMessage> {
    private final int peerIndex;
    @Nullable ClientCallStreamObserver<MemberMessage> requests;
    volatile @Nullable String failure;
    volatile boolean hasReply;
    private volatile boolean hasRecentReply;
    // Unlike a timer, this does not count a pause of the sending thread.
    int silentPeriodCount;

    RequestStream(int peerIndex) {
      this.peerIndex = peerIndex;
    }

    /** Returns whether the stream has timed out. */
    boolean countSilentPeriod() {
      silentPeriodCount = hasRecentReply ? 1 : silentPeriodCount + 1;
      hasRecentReply = false;
      return silentPeriodCount * PING_PERIOD_NANOS
          > (hasReply ? SILENCE_TIMEOUT : CONNECT_TIMEOUT).toNanos();
    }

    void endStream(String reason) {
      if (failure == null) {
        failure = reason;
        if (hasReply) {
          listener.accept(MemberMessage.newBuilder().setSenderIndex(peerIndex).build());
        }
      }
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<MemberMessage> requestStream) {
      requests = requestStream;
    }

    @Override
    public void onNext(MemberMessage reply) {
      hasReply = true;
      hasRecentReply = true;
      if (!isPing(reply) && reply.getSenderIndex() == peerIndex) {
        listener.accept(reply);
      }
    }

    @Override
    public void onError(Throwable error) {
      endStream(String.valueOf(error.getMessage()));
    }

    @Override
    public void onCompleted() {
      endStream("the stream ended");
    }
  }

  private static boolean isPing(MemberMessage message) {
    return message.getBodyCase() == MemberMessage.BodyCase.BODY_NOT_SET;
  }

  @Override
  public StreamObserver<MemberMessage> exchange(StreamObserver<MemberMessage> responses) {
    ServerStream<MemberMessage> stream = new ServerStream<>(responses);
    return new StreamObserver<>() {
      @Override
      public void onNext(MemberMessage request) {
        Peer peer = peers.get(request.getSenderIndex());
        if (peer == null || request.getMembersHash() != membersHash) {
          stream.closeStream(
              Status.FAILED_PRECONDITION.withDescription(
                  "All roots need the same --peers, and this one has " + members));
        } else if (isPing(request)) {
          stream.offerMessage(request);
        } else {
          peer.replyStream = stream;
          listener.accept(request);
        }
      }

      @Override
      public void onError(Throwable error) {
        stream.closeStream(Status.CANCELLED);
      }

      @Override
      public void onCompleted() {
        stream.closeStream(Status.OK);
      }
    };
  }

  @Override
  public void close() {
    peers.values().forEach(peer -> peer.channel.shutdownNow());
  }
}

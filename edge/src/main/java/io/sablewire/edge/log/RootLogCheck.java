package io.sablewire.edge.log;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.RootLogGrpc;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import java.time.Duration;
import java.util.List;

/** Keeps a root from reading Kafka's edge log after the other roots have left it. */
public final class RootLogCheck {
  private static final Duration TIMEOUT = Timeouts.scaleMillis(3000);

  private RootLogCheck() {}

  /**
   * Asks {@code peers} in turn.
   *
   * @throws UsageException if one of them answers as a member of the roots' log
   */
  public static void refuseMembers(
      List<HostAndPort> peers, StoreTransport transport, Token appendToken) {
    for (HostAndPort peer : peers) {
      if (isMember(transport.openChannel(peer), appendToken)) {
        throw new UsageException(
            "root=%s runs with --edge-log=roots, so Kafka's edge log is outdated. Set that flag"
                + " on this root too",
            peer);
      }
    }
  }

  private static boolean isMember(ManagedChannel channel, Token appendToken) {
    try {
      var _ =
          RootLogGrpc.newBlockingStub(channel)
              .withInterceptors(StoreTransport.attachAppendToken(appendToken))
              .withDeadlineAfter(TIMEOUT)
              .ping(MemberMessage.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException e) {
      // The peer uses Kafka, or is down.
      return false;
    } finally {
      channel.shutdownNow();
    }
  }
}

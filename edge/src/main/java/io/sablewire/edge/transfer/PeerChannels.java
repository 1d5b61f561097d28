package io.sablewire.edge.transfer;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.cache.RemovalNotification;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.sablewire.store.StoreTransport;
import java.time.Duration;
import java.util.Objects;

/** The connections of downloads. A channel closes after its last call has ended. Thread-safe. */
final class PeerChannels implements AutoCloseable {
  private static final Duration REUSE_PERIOD = Duration.ofSeconds(10);

  private final LoadingCache<HostAndPort, ManagedChannel> channels;

  PeerChannels(StoreTransport transport) {
    channels =
        CacheBuilder.newBuilder()
            .expireAfterAccess(REUSE_PERIOD)
            .removalListener(
                (RemovalNotification<HostAndPort, ManagedChannel> entry) ->
                    Objects.requireNonNull(entry.getValue()).shutdown())
            .build(CacheLoader.from(transport::openTransferChannel));
  }

  ManagedChannel getChannel(HostAndPort address) {
    return channels.getUnchecked(address);
  }

  /** Makes the next call connect again. A failed channel would refuse it during its backoff. */
  void discardChannel(HostAndPort address) {
    channels.invalidate(address);
  }

  void closeIdleChannels() {
    channels.cleanUp();
  }

  @Override
  public void close() {
    channels.invalidateAll();
  }
}

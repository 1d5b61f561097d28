package io.sablewire.api.forward;

import com.google.common.net.HostAndPort;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.write.ArrivalClock;
import io.sablewire.api.write.GroupCommitWriter;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.Token;
import io.sablewire.zonedb.ZoneDatabase;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The flags with which API nodes divide the shards among themselves. */
public final class ForwardOptions {
  @Option(
      names = "--api-peers",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Admin addresses of all API nodes, this one included. Each shard has one writer among them, near its primary. Default: none, so this node forwards no write.")
  List<HostAndPort> addresses = List.of();

  @Option(
      names = "--forward-rate",
      hidden = true,
      paramLabel = "N",
      description =
          "Writes a second from which this node forwards them to --api-peers, even if it is near the primary; 0 for always. Default: ${DEFAULT-VALUE}.")
  int minRate = 200;

  /** {@code client} returns the body of a path of another node's admin port, within a timeout. */
  public OwnerTracker startOwnerTracker(
      Node node,
      NodeOptions options,
      ZoneDatabase database,
      BiFunction<HostAndPort, String, Future<Buffer>> client) {
    OwnerTracker owners = new OwnerTracker(database, addresses, options.getAdminAddress());
    owners.registerRoute(node.getAdminRouter());
    node.startThread("shard-owners", () -> owners.runPolls(client));
    return owners;
  }

  public List<HostAndPort> getAddresses() {
    return addresses;
  }

  /** Accepts the writes of other nodes, and returns the writer for this node's own requests. */
  public ZoneWriter startForwarding(
      Node node,
      NodeOptions options,
      ZoneDatabase database,
      Authenticator authenticator,
      Supplier<Token> token,
      OwnerTracker owners,
      GroupCommitWriter localWriter) {
    // After a pause, a write's cancellation may still be unread behind it.
    BooleanSupplier isReady = () -> node.isReady() && !ArrivalClock.getShared().isDraining();
    new ForwardServer(
            localWriter, localWriter::getWatermark, token, isReady, authenticator::createTokenCheck)
        .registerRoute(node.getAdminRouter());
    if (addresses.size() < 2) {
      return localWriter;
    }
    Peers peers =
        Peers.create(
            addresses, options.getAdminAddress(), node.getVertx(), options.getTlsFiles(), token);
    ZoneWriter forwardingWriter =
        new ForwardingWriter(
            localWriter,
            database,
            peers,
            owners::getOwners,
            minRate,
            PeerChannel.STALL_TIMEOUT,
            InstantSource.system(),
            node.getMetrics());
    return request ->
        authenticator.isRecentlyPatched(request.guard().credential())
            ? localWriter.submit(request)
            : forwardingWriter.submit(request);
  }
}

package io.sablewire.launcher.node;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.sablewire.runtime.Timeouts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a waiting controller's rank on its controller port, and asks the peers for theirs. The
 * request is a valid {@code ApiVersions} call, so a peer that already runs Kafka logs no error.
 */
final class RankExchange implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RankExchange.class);
  private static final int TIMEOUT_MILLIS = (int) Timeouts.scaleMillis(3000).toMillis();
  private static final int THREAD_COUNT = 8;

  /** Stands where Kafka's own reply has its size. */
  private static final int REPLY_MARKER = -1;

  private final byte[] request;
  private final @Nullable SSLContext tls;
  private final ServerSocket listener;

  RankExchange(
      String clusterId, InetSocketAddress address, @Nullable SSLContext tls, ControllerRank rank)
      throws IOException {
    this.request = encodeRequest(clusterId);
    this.tls = tls;
    listener = tls == null ? new ServerSocket() : tls.getServerSocketFactory().createServerSocket();
    listener.setReuseAddress(true);
    listener.bind(address);
    for (int index = 0; index < THREAD_COUNT; index++) {
      Thread.ofPlatform().name("rank-exchange").daemon().start(() -> serveRank(rank));
    }
  }

  /** Returns the rank of the controller at {@code peer}, if it is reachable and waiting. */
  Optional<ControllerRank> findRank(InetSocketAddress peer) {
    try (Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket()) {
      if (socket instanceof SSLSocket secured) {
        SSLParameters parameters = secured.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secured.setSSLParameters(parameters);
      }
      socket.connect(peer, TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(request);
      DataInputStream reply = new DataInputStream(socket.getInputStream());
      return reply.readInt() == REPLY_MARKER
          ? Optional.of(
              new ControllerRank(
                  reply.readBoolean(), reply.readInt(), reply.readLong(), reply.readInt()))
          : Optional.empty();
    } catch (IOException e) {
      LOG.debug("No rank from peer={}: {}", peer, e.toString());
      return Optional.empty();
    }
  }

  private void serveRank(ControllerRank rank) {
    ByteArrayDataOutput reply = ByteStreams.newDataOutput();
    reply.writeInt(REPLY_MARKER);
    reply.writeBoolean(rank.isVoter());
    reply.writeInt(rank.epoch());
    reply.writeLong(rank.endOffset());
    reply.writeInt(rank.nodeId());
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(TIMEOUT_MILLIS);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        for (byte expected : request) {
          if (input.readByte() != expected) {
            throw new IOException("the request is Kafka's, or another cluster's");
          }
        }
        socket.getOutputStream().write(reply.toByteArray());
      } catch (IOException e) {
        LOG.debug("Closed a connection to the controller port: {}", e.toString());
      }
    }
  }

  private static byte[] encodeRequest(String clusterId) {
    ByteArrayDataOutput request = ByteStreams.newDataOutput();
    request.writeInt(10 + clusterId.length());
    request.writeShort(18); // The key of ApiVersions.
    request.writeShort(0); // Its version.
    request.writeInt(0); // The correlation id.
    request.writeUTF(clusterId); // The client id.
    return request.toByteArray();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}

package io.sablewire.systemtests.harness;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A loopback TCP proxy that can delay, or stop forwarding without closing any connection. */
public final class BlackholeProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);
  private volatile long delayMillis;

  public BlackholeProxy(HostAndPort target) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(target));
  }

  public HostAndPort getAddress() {
    return HostAndPort.fromParts("127.0.0.1", listener.getLocalPort());
  }

  /** Delays each read of either direction. */
  public void setDelay(Duration delay) {
    delayMillis = delay.toMillis();
  }

  public void pauseForwarding() {
    resumption = new CompletableFuture<>();
  }

  public void resumeForwarding() {
    resumption.complete(null);
  }

  private void acceptConnections(HostAndPort target) {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Thread.ofVirtual().start(() -> forwardConnection(client, target));
      } catch (IOException e) {
        // The listener was closed.
      }
    }
  }

  private void forwardConnection(Socket client, HostAndPort target) {
    sockets.add(client);
    try (client;
        Socket server = new Socket(target.getHost(), target.getPort())) {
      Thread.ofVirtual().start(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException e) {
      // The client sees a closed connection.
    } finally {
      sockets.remove(client);
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[65536];
    try (target) {
      target.setTcpNoDelay(true);
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        resumption.join();
        if (delayMillis > 0) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
        }
        if (byteCount < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException e) {
      // Closing the target ends the opposite direction too.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resumeForwarding();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}

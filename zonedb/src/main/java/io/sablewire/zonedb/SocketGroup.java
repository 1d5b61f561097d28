package io.sablewire.zonedb;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.SocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TCP sockets below a set of database connections. Closing them never waits for the server,
 * unlike {@link Connection#abort}: closing a TLS socket waits for a blocked writer, and then reads
 * until the socket timeout. Thread-safe.
 */
public final class SocketGroup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SocketGroup.class);

  /** The driver instantiates {@link Factory} by name, on the thread that connects. */
  private static final ScopedValue<SocketGroup> CONNECTING_GROUP = ScopedValue.newInstance();

  /**
   * The driver's connect timeouts are whole seconds, and TCP retransmits a SYN after 1 s. Without
   * this margin, one lost packet would make a server unreachable.
   */
  private static final int CONNECT_MARGIN_MILLIS = 200;

  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  SocketGroup() {}

  /** Runs {@code connector}, whose data source must use {@link Factory}, within this group. */
  Connection openConnection(ScopedValue.CallableOp<Connection, SQLException> connector)
      throws SQLException {
    return ScopedValue.where(CONNECTING_GROUP, this).call(connector);
  }

  /** Fails every call on the group's connections, and every login that is in progress. */
  @Override
  public void close() {
    isClosed = true;
    for (Socket socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        LOG.warn("Cannot close socket={}", socket, e);
      }
    }
  }

  Socket createSocket() throws IOException {
    Socket socket = new MemberSocket();
    sockets.add(socket);
    if (isClosed) {
      socket.close();
      throw new SocketException("The server's connections were closed");
    }
    return socket;
  }

  private final class MemberSocket extends Socket {
    private volatile boolean isPolling;

    /** Makes a connect timeout distinguishable from a read timeout. */
    @Override
    public void connect(SocketAddress address, int timeoutMillis) throws IOException {
      try {
        super.connect(address, timeoutMillis == 0 ? 0 : timeoutMillis + CONNECT_MARGIN_MILLIS);
      } catch (SocketTimeoutException e) {
        throw new NoRouteToHostException("No reply within timeoutMillis=" + timeoutMillis);
      }
    }

    /**
     * The driver polls for further messages by reading with a timeout of 1 ms, which would delay
     * each notification until the next gap of that length (journal/commit-hints.md).
     */
    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          if (isPolling && available() == 0) {
            throw new SocketTimeoutException("No bytes are available");
          }
          return in.read(buffer, offset, length);
        }
      };
    }

    @Override
    public void setSoTimeout(int timeoutMillis) throws SocketException {
      super.setSoTimeout(timeoutMillis);
      isPolling = timeoutMillis == 1;
    }

    /** The TLS layer calls this after its close_notify, and would then wait for the peer's. */
    @Override
    public void shutdownOutput() throws IOException {
      close();
    }

    @Override
    public void close() throws IOException {
      sockets.remove(this);
      super.close();
    }
  }

  /** The driver's {@code socketFactory}. The driver creates only unconnected sockets. */
  public static final class Factory extends SocketFactory {
    private final SocketGroup group = CONNECTING_GROUP.get();

    @Override
    public Socket createSocket() throws IOException {
      return group.createSocket();
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException();
    }
  }
}

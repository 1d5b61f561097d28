package io.sablewire.runtime.dns;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes datagrams to a handler. All threads read one socket, so a thread that loses its core
 * delays only the datagrams that it has read (journal/dns-udp-socket.md).
 */
final class UdpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UdpServer.class);

  /** A longer reply is sent by itself. */
  private static final int MAX_BATCHED_REPLY_BYTES = 4096;

  private static final int DATAGRAMS_PER_READ = 16;
  private static final long NO_LAG = Long.MIN_VALUE;

  /** About 600 queries. A client that keeps 250 outstanding cannot overload the server. */
  private static final int OVERLOAD_QUEUE_BYTES = 512 << 10;

  private static final long OVERLOAD_CHECK_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  /** Without it the queue would stay at its limit, and the threads would never be idle. */
  private static final long OVERLOAD_HOLD_NANOS = Duration.ofMillis(250).toNanos();

  private final NativeUdpSocket socket;
  private final DnsHandler handler;
  private final List<Thread> threads = new ArrayList<>();
  // Other threads send under the read lock, so that they never use a released descriptor.
  private final ReadWriteLock descriptorLock = new ReentrantReadWriteLock();
  private volatile boolean isClosed;
  // When the first of the consecutive full reads ended.
  private volatile long lagStartNanos = NO_LAG;
  private volatile long overloadEndNanos = System.nanoTime();

  UdpServer(InetSocketAddress address, DnsServerLimits limits, DnsHandler handler)
      throws IOException {
    this.handler = handler;
    socket = new NativeUdpSocket(address, limits.udpReceiveBufferBytes());
    Thread.Builder builder = Thread.ofPlatform().name("dns-udp-", 1);
    for (int index = 0; index < limits.threadCount(); index++) {
      int threadIndex = index;
      threads.add(
          builder.start(
              () ->
                  serveDatagrams(handler.initializeUdpThread(threadIndex, limits.threadCount()))));
    }
  }

  private void serveDatagrams(ReadScheduler scheduler) {
    try (Arena arena = Arena.ofConfined()) {
      DatagramBatch requests =
          new DatagramBatch(socket, arena, DATAGRAMS_PER_READ, handler.getMaxDatagramBytes());
      DatagramBatch replies =
          new DatagramBatch(socket, arena, DATAGRAMS_PER_READ, MAX_BATCHED_REPLY_BYTES);
      boolean isFull = false;
      long overloadCheckNanos = System.nanoTime();
      while (!isClosed) {
        // The read after a full one must not block, so that it ends the lag.
        int count = requests.receiveDatagrams(!isFull);
        long readNanos = System.nanoTime();
        isFull = count == DATAGRAMS_PER_READ;
        if (isFull == (lagStartNanos == NO_LAG)) {
          lagStartNanos = isFull ? readNanos : NO_LAG;
        }
        if (isFull && readNanos - overloadCheckNanos >= OVERLOAD_CHECK_INTERVAL_NANOS) {
          overloadCheckNanos = readNanos;
          if (socket.isQueueLongerThan(OVERLOAD_QUEUE_BYTES)) {
            overloadEndNanos = readNanos + OVERLOAD_HOLD_NANOS;
          }
        }
        if (!scheduler.shouldDiscardRead(count, isFull ? getLagNanos(readNanos) : 0, readNanos)) {
          serveBatch(requests, count, replies);
        }
        Duration interval = scheduler.recordRead(count, readNanos);
        if (!isFull && interval.isPositive()) {
          LockSupport.parkNanos(readNanos + interval.toNanos() - System.nanoTime());
        }
      }
    }
  }

  private long getLagNanos(long nowNanos) {
    long startNanos = lagStartNanos;
    return startNanos == NO_LAG ? 0 : Math.max(0, nowNanos - startNanos);
  }

  private void serveBatch(DatagramBatch requests, int count, DatagramBatch replies) {
    for (int index = 0; index < count && !isClosed; index++) {
      try {
        DatagramRoute route = requests.getRoute(index);
        // A reply to port 0 cannot be sent.
        if (route.getPeerPort() != 0) {
          handler.handleMessage(requests.getPayload(index), new Exchange(route, replies));
        }
      } catch (RuntimeException | Error e) {
        LOG.warn("Cannot process a DNS datagram", e);
      }
    }
    replies.sendDatagrams();
  }

  private void sendSingleDatagram(DatagramRoute route, byte[] message, int length) {
    descriptorLock.readLock().lock();
    try (Arena arena = Arena.ofConfined()) {
      DatagramBatch batch = new DatagramBatch(socket, arena, 1, length);
      if (!isClosed && batch.tryAddDatagram(route, message, length)) {
        batch.sendDatagrams();
      }
    } finally {
      descriptorLock.readLock().unlock();
    }
  }

  /** Returns when no handler call is running. */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    socket.shutDownInput();
    threads.forEach(LockSupport::unpark);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    descriptorLock.writeLock().lock();
    try {
      socket.close();
    } finally {
      descriptorLock.writeLock().unlock();
    }
  }

  private final class Exchange implements DnsExchange {
    private final DatagramRoute route;
    private final DatagramBatch replies;
    private final Thread receiver = Thread.currentThread();

    Exchange(DatagramRoute route, DatagramBatch replies) {
      this.route = route;
      this.replies = replies;
    }

    @Override
    public boolean isTcp() {
      return false;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return route.decodePeer();
    }

    @Override
    public long getQueueLagNanos() {
      return getLagNanos(System.nanoTime());
    }

    @Override
    public boolean isOverloaded() {
      return System.nanoTime() - overloadEndNanos < 0;
    }

    @Override
    public void sendMessage(byte[] message, int length) {
      // The receiving thread runs handlers only within a batch, and sends its replies afterward.
      if (!receiver.equals(Thread.currentThread())
          || !replies.tryAddDatagram(route, message, length)) {
        sendSingleDatagram(route, message, length);
      }
    }

    @Override
    public CompletableFuture<Void> streamMessage(byte[] message) {
      throw new IllegalStateException("Cannot stream a multi-message reply over UDP");
    }

    @Override
    public void complete() {}
  }
}

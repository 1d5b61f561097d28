package io.sablewire.systemtests.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Free loopback ports below the ephemeral range. A socket on the first port of a block reserves the
 * block against other tests, in any process.
 */
public final class PortRange implements AutoCloseable {
  private static final int FIRST_PORT = 30000;
  private static final int END_PORT = 32700;
  private static final int BLOCK_SIZE = 100;
  private static final int BLOCK_COUNT = (END_PORT - FIRST_PORT) / BLOCK_SIZE;

  /** Blocks are used in turn, because NOTIFYs and reconnections still go to one just released. */
  private static final AtomicInteger NEXT_BLOCK_INDEX = new AtomicInteger();

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  /** Reserves 99 consecutive ports. */
  public static PortRange reserve() throws IOException {
    int firstIndex = NEXT_BLOCK_INDEX.getAndIncrement();
    for (int index = firstIndex; index < firstIndex + BLOCK_COUNT; index++) {
      int blockStart = FIRST_PORT + (index % BLOCK_COUNT) * BLOCK_SIZE;
      ServerSocket reservation = null;
      try {
        reservation = bindPort(blockStart);
        for (int port = blockStart + 1; port < blockStart + BLOCK_SIZE; port++) {
          bindPort(port).close();
        }
        return new PortRange(reservation);
      } catch (IOException e) {
        if (reservation != null) {
          reservation.close();
        }
      }
    }
    throw new IOException("No free port block in %d..%d".formatted(FIRST_PORT, END_PORT));
  }

  public int getBasePort() {
    return reservation.getLocalPort() + 1;
  }

  public int getPortCount() {
    return BLOCK_SIZE - 1;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}

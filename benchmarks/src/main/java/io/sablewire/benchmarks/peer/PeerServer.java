package io.sablewire.benchmarks.peer;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * One process of a peer cluster on the loopback address.
 *
 * @param index 0 for the primary, 1 and up for the secondaries
 * @param secret the cluster's HMAC-SHA256 key in base64
 */
record PeerServer(int index, Path clusterDirectory, int basePort, String secret) {
  static final String KEY_NAME = "bench";
  static final int SECONDARY_COUNT = 3;
  static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  private static final int CONTROL_PORT_OFFSET = 10;

  boolean isPrimary() {
    return index == 0;
  }

  Path getDirectory() {
    return clusterDirectory.resolve("server-" + index);
  }

  Path getConfigurationFile() {
    return getDirectory().resolve("server.conf");
  }

  InetSocketAddress getDnsAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), basePort + index);
  }

  int getControlPort() {
    return basePort + CONTROL_PORT_OFFSET + index;
  }

  IntStream streamSecondaryPorts() {
    return IntStream.rangeClosed(basePort + 1, basePort + SECONDARY_COUNT);
  }
}

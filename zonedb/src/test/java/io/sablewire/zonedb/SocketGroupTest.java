package io.sablewire.zonedb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.net.InetAddress;
import java.net.NoRouteToHostException;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SocketGroupTest {
  @Test
  void awaitsTheReplyToARetransmittedSyn() throws Exception {
    // Linux drops each SYN once the listener's backlog is full.
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketGroup group = new SocketGroup()) {
      Throwable error = null;
      long startNanos = 0;
      for (int attempt = 0; attempt < 10 && error == null; attempt++) {
        startNanos = System.nanoTime();
        error =
            catchThrowable(
                () -> group.createSocket().connect(listener.getLocalSocketAddress(), 1000));
      }

      assertThat(error).isInstanceOf(NoRouteToHostException.class);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(1150));
    }
  }
}

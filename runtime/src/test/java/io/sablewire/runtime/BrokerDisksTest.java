package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrokerDisksTest {
  private final BrokerDisks disks = new BrokerDisks(List.of());

  @Test
  void followsTheMedianDisk() {
    assertThat(disks.recordPoll(new long[] {0, 9000, 0})).isEqualTo(1);
    assertThat(disks.recordPoll(new long[] {9000, 0})).isEqualTo(1);
    assertThat(disks.recordPoll(new long[] {200, 9000, 0})).isEqualTo(4);
    assertThat(disks.recordPoll(new long[] {Long.MAX_VALUE})).isEqualTo(BrokerDisks.MAX_FACTOR);
  }

  @Test
  void pollsOnDemandAndCountsASilentBrokerAsFast() throws IOException {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        DatagramSocket silent = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      AtomicLong flushMillis = new AtomicLong();
      Thread.ofPlatform().daemon().start(() -> BrokerDisks.answerPolls(socket, flushMillis::get));
      BrokerDisks majority =
          new BrokerDisks(List.of(getAddress(socket), getAddress(socket), getAddress(silent)));
      BrokerDisks minority =
          new BrokerDisks(List.of(getAddress(socket), getAddress(silent), getAddress(silent)));
      assertThat(majority.isMajoritySlow()).isFalse();

      flushMillis.set(200);

      // A loaded machine can delay a reply beyond one poll.
      assertThat(IntStream.range(0, 300).anyMatch(_ -> majority.isMajoritySlow())).isTrue();
      assertThat(minority.isMajoritySlow()).isFalse();
    }
  }

  private static HostAndPort getAddress(DatagramSocket socket) {
    return HostAndPort.fromParts(socket.getLocalAddress().getHostAddress(), socket.getLocalPort());
  }

  @Test
  void keepsTheFactorForTenPolls() {
    disks.recordPoll(new long[] {200});

    assertThat(IntStream.range(0, 10).map(_ -> disks.recordPoll(new long[] {0})).toArray())
        .containsExactly(4, 4, 4, 4, 4, 4, 4, 4, 4, 1);
  }
}

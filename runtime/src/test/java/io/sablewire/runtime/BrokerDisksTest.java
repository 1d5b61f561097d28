package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
  void keepsTheFactorForTenPolls() {
    disks.recordPoll(new long[] {200});

    assertThat(IntStream.range(0, 10).map(_ -> disks.recordPoll(new long[] {0})).toArray())
        .containsExactly(4, 4, 4, 4, 4, 4, 4, 4, 4, 1);
  }
}

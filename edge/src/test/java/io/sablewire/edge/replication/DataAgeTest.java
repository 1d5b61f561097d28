package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.ReplicationRpc.Heartbeat;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataAgeTest {
  private long nowSeconds;
  private long position;
  private final DataAge age = createAge();

  @Test
  void growsWithoutNewsOfAnIdleLog() {
    age.recordLogEnd(0, Duration.ZERO);
    nowSeconds = 28;
    assertThat(age.getAge()).hasSeconds(28);

    age.recordLogEnd(0, Duration.ofSeconds(1));
    age.recordLogEnd(0, Duration.ofSeconds(9));
    assertThat(age.getAge()).hasSeconds(1);
  }

  @Test
  void followsAReplicaThatIsFarBehind() {
    while (nowSeconds < 100_000) {
      nowSeconds++;
      age.recordLogEnd(nowSeconds, Duration.ZERO);
    }
    assertThat(age.getAge()).hasSeconds(100_000);

    position = 50_000;
    assertThat(age.getAge().toSeconds()).isBetween(50_000L, 50_500L);
    position = 100_000;
    assertThat(age.getAge()).isZero();
  }

  @Test
  void ignoresThePositionsOfAPreviousLog() {
    nowSeconds = 10;
    age.recordLogEnd(5, Duration.ZERO);
    age.forgetPositions();
    position = 5;

    assertThat(age.getAge()).hasSeconds(10);
  }

  @Test
  void continuesAfterARestart(@TempDir Path directory) throws Exception {
    nowSeconds = 3600;
    age.saveAge(directory.resolve("age"));

    DataAge restarted = createAge();
    restarted.loadAge(directory.resolve("age"));

    assertThat(restarted.getAge().toMinutes()).isBetween(60L, 70L);
  }

  @Test
  void passesItsStoredAgeToAChildWhileTheOriginIsAway(@TempDir Path directory) throws Exception {
    nowSeconds = 3600;
    position = 7;
    age.saveAge(directory.resolve("age"));
    DataAge restarted = createAge();
    restarted.loadAge(directory.resolve("age"));

    Heartbeat heartbeat = restarted.addLogEnd(Heartbeat.newBuilder(), true).build();

    assertThat(heartbeat.getLogEndPosition()).isEqualTo(7);
    assertThat(Duration.ofNanos(heartbeat.getLogEndAgeNanos()).toMinutes()).isBetween(60L, 70L);
  }

  private DataAge createAge() {
    return new DataAge(
        new Ticker() {
          @Override
          public long read() {
            return Duration.ofSeconds(nowSeconds).toNanos();
          }
        },
        () -> position);
  }
}

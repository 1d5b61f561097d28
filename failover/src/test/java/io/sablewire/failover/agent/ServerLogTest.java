package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerLogTest {
  private static final String WAITING = "LOG:  waiting for WAL to become available at 0/802000";

  private final ServerLog log = new ServerLog(() -> {});

  @Test
  void countsOnlyWaitsUnderTheCurrentSettings() {
    log.recordMessage(1, WAITING);
    log.recordMessage(1, WAITING);
    assertThat(log.countWaits(2)).isZero();
    log.recordMessage(2, WAITING);
    assertThat(log.countWaits(2)).isOne();
  }

  @Test
  void countsNoAttemptWhileTheSourceIsUnavailable() {
    log.recordMessage(1, "FATAL:  could not connect to the primary server: Connection refused");
    log.recordMessage(1, WAITING);
    assertThat(log.countStreamAttempts()).isZero();
    log.recordMessage(1, WAITING);
    assertThat(log.countStreamAttempts()).isOne();
  }

  /** Intact data that is reported as empty would use up the one storage fault that is tolerated. */
  @Test
  void takesAFullDiskForNoProofOfUnusableData() {
    log.recordMessage(1, "FATAL:  could not extend file \"base/5/1\": No space left on device");
    log.recordMessage(1, "LOG:  startup process (PID 7) exited with exit code 1");
    assertThat(log.hasStartupFailed()).isTrue();
    assertThat(log.findUnusableReason()).isNull();
    log.recordMessage(1, WAITING);
    assertThat(log.findUnusableReason()).isNotNull();
  }
}

package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerLogTest {
  private static final String STARTUP = "2027-01-09 16:00:00.000 UTC [7] startup v1 ";
  private static final String CLIENT = "2027-01-09 16:00:00.000 UTC [8] client backend v1 ";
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

  @Test
  void takesNoStateFromAClientsText() {
    String forged = STARTUP + "FATAL:  could not find redo location";

    forwardLog(
        CLIENT
            + "FATAL:  could not find redo location\n"
            + (CLIENT + "FATAL:  role \"x\r" + forged + "\n")
            + (CLIENT + "FATAL:  role \"x\n\t" + forged + "\n"));
    assertThat(log.findUnusableReason()).isNull();

    forwardLog(forged + "\n");
    assertThat(log.findUnusableReason()).isNotNull();
  }

  @Test
  void truncatesLongLinesAndMessages() {
    List<String> lines =
        forwardLog(
            CLIENT
                + "STATEMENT:  "
                + "x".repeat(1 << 20)
                + "\n\t".repeat(10_000)
                + "\n"
                + STARTUP
                + WAITING
                + "\n");

    assertThat(lines).hasSize(102).allMatch(line -> line.length() <= 8192);
    assertThat(log.countWaits(1)).isOne();
  }

  private List<String> forwardLog(String text) {
    List<String> lines = new ArrayList<>();
    log.forwardLines(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)), lines::add);
    return lines;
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

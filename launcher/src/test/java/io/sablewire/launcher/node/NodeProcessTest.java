package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeProcessTest {
  /** No process can be held in state X, so this parses the line that proc(5) defines. */
  @ParameterizedTest
  @CsvSource({"R,true", "S,true", "D,true", "T,true", "Z,false", "X,false"})
  void countsOnlyZombiesAndReapedProcessesAsEnded(String state, boolean isRunning) {
    String stat = "7 (a) Z b) " + state + " 1 7 7 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 4242 0 0\n";

    assertThat(NodeProcess.parseStartTicks(stat).orElse(null)).isEqualTo(isRunning ? "4242" : null);
  }

  @Test
  void printsAFatalErrorThatStackTracesFollow() {
    String log =
        "shard=0 is empty"
            + "\n\tat a.B.run(B.java:1)".repeat(500)
            + "\n{\"exception\":\"Closed"
            + "\\n\\tat a.B.run(B.java:1)".repeat(500)
            + "\\n\"}\n";

    assertThat(NodeProcess.shortenLog(log))
        .isEqualTo("shard=0 is empty\n{\"exception\":\"Closed\\n\"}\n");
  }
}

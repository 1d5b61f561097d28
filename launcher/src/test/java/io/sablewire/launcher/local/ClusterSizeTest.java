package io.sablewire.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClusterSizeTest {
  @Test
  void removesEveryStoredValueOfAMistypedOverride() {
    ClusterLayout layout =
        parseFlags(
                "--set=builder:audi-rate=1",
                "--set=builder:--audi-rate=2",
                "--set=builder:audit-rate=3",
                "--java-option=edge:-Xmx2q")
            .createLayout();

    assertThat(
            parseFlags("--unset=builder:audi-rate", "--unset=edge:-Xmx2q")
                .updateLayout(layout)
                .overrides())
        .isEqualTo(new NodeSettings(List.of("builder:audit-rate=3"), List.of()));
    assertThatThrownBy(() -> parseFlags("--unset=builder:audit").updateLayout(layout))
        .hasMessageContaining("[builder:audi-rate, builder:audit-rate, edge:-Xmx2q]");
  }

  private static ClusterSize parseFlags(String... flags) {
    return CommandLine.populateCommand(new ClusterSize(), flags);
  }
}

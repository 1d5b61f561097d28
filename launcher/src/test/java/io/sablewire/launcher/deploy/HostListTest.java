package io.sablewire.launcher.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostListTest {
  private static final String MINIMAL = "database a\nlog a\napi a\nbuilder a\nedge a\n";

  @Test
  void parsesShippedExample() throws IOException {
    ClusterLayout layout = parseLayout(Files.readString(Path.of("../deploy/examples/hosts.txt")));

    assertThat(layout.findNodes(Role.EDGE)).hasSize(5);
    assertThat(layout.listRootStoreAddresses()).hasSize(3);
    assertThat(layout.findNode("edge-4").formatAddress("dns")).isEqualTo("ams1.example.net:53");
  }

  @Test
  void ignoresByteOrderMarkLineEndingsTabsAndCase() {
    String text = "\uFEFFDATABASE\tA\r\n\r\nlog a # broker\r\napi a\r\nbuilder a\r\nedge a";

    assertThat(parseLayout(text).nodes()).isEqualTo(parseLayout(MINIMAL).nodes());
  }

  @ParameterizedTest
  @CsvSource({
    "proxy a, line 6: unknown role",
    "edge, line 6: expected ROLE HOST",
    "edge ../a, line 6: '../a' is neither",
    "edge b shard=1, line 6: unknown option",
    "edge b count=many, line 6: 'count=many' needs",
    "edge a dns=8000, line 6: port=8000 is used twice",
    "database b, shard=0 has 2 nodes",
    "database b shard=2, shard=1 has 0 nodes",
    "database b count=2, need 3 coordinator nodes",
  })
  void namesCauseOfInvalidLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseLayout(MINIMAL + line)).hasMessageContaining(expectedMessage);
  }

  private static ClusterLayout parseLayout(String text) {
    return HostList.parseLayout(
        ClusterLayout.createEmpty(8000, false, true), text.lines().toList());
  }
}

package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NodeOptionsTest {
  private static final String TOKEN = "0123456789abcdef";

  @TempDir Path directory;

  @Test
  void readsConfigFileAsPeopleSaveIt() throws IOException {
    Files.writeString(directory.resolve("token"), "\uFEFF" + TOKEN + "\r\n");
    String config =
        writeConfig(
            "\uFEFFName\t= a\r\n\r\n# comment\r\nadmin-listen=127.0.0.1:1\r\ncluster-token-file = token\r\n");

    NodeOptions options = parseOptions(config);

    assertThat(options.getName()).isEqualTo("a");
    assertThat(options.readClusterToken().matches(TOKEN)).isTrue();
    assertThat(options.readClusterToken().matches(TOKEN + "0")).isFalse();
  }

  @Test
  void prefersCommandLineBeforeAndAfterConfigFlag() throws IOException {
    String config = writeConfig("name = file\nadmin-listen = 127.0.0.1:1\n");

    assertThat(parseOptions("--name=before", config).getName()).isEqualTo("before");
    assertThat(parseOptions(config, "--name", "after").getName()).isEqualTo("after");
  }

  @Test
  void namesLineOfUnknownFlag() throws IOException {
    String config = writeConfig("name = a\nadmin-port = 1\n");

    assertThatThrownBy(() -> parseOptions(config))
        .hasMessageContaining("line 2: unknown flag 'admin-port'");
  }

  @Test
  void refusesPlaintextListenerOutsideLoopbackWithoutOptOut() {
    HostAndPort allInterfaces = HostAndPort.fromParts("0.0.0.0", 1);
    NodeOptions options = parseOptions("--name=a", "--admin-listen=127.0.0.1:1");

    options.checkListenAddress("--listen", options.getAdminAddress());
    assertThatThrownBy(() -> options.checkListenAddress("--listen", allInterfaces))
        .hasMessageContaining("--allow-insecure");
    parseOptions("--name=a", "--admin-listen=127.0.0.1:1", "--allow-insecure")
        .checkListenAddress("--listen", allInterfaces);
  }

  @Test
  void hasNoDefaultToken() {
    assertThatThrownBy(parseOptions("--name=a", "--admin-listen=127.0.0.1:1")::readClusterToken)
        .hasMessage("--cluster-token-file is required");
  }

  @Test
  void verifiesOperatorTokenByItsHash() {
    // printf %s 0123456789abcdef | sha256sum
    String hex = "9f9f5111f7b27a781f1f1ddde5ebc2dd2b796bfc7365c9c28b548e564176929f";

    assertThat(parseTokenHash(hex.toUpperCase(Locale.ROOT)).matches(TOKEN)).isTrue();
    assertThat(parseTokenHash(hex).matches(hex)).isFalse();
    assertThatThrownBy(() -> parseTokenHash(TOKEN))
        .hasMessageContaining("sha256sum")
        .hasMessageNotContaining(TOKEN);
    assertThatThrownBy(() -> parseTokenHash(TokenHash.compute("").toString()))
        .hasMessageContaining("empty token");
  }

  private static TokenHash parseTokenHash(String hex) {
    return parseOptions("--name=a", "--admin-listen=127.0.0.1:1", "--operator-token-sha256=" + hex)
        .getOperatorTokenHash();
  }

  private String writeConfig(String text) throws IOException {
    return "--config=" + Files.writeString(directory.resolve("node.conf"), text);
  }

  private static NodeOptions parseOptions(String... arguments) {
    return CommandLine.populateCommand(new NodeOptions(), arguments);
  }
}

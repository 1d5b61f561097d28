package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import io.sablewire.cli.SablewireCommand;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.parser.Parsers;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** Runs the client commands against a cluster. They run in this process to save start-up time. */
final class ClientCommandsTest {
  private final TestCluster cluster = TestCluster.getSharedSmall();
  private final String domain = TestCluster.createDomainName();
  private final String account = "account-" + domain;
  @TempDir Path directory;

  @BeforeEach
  void createZone() {
    runCommand("zones", "create", domain, "--account", account, "--status", "active")
        .requireOutput();
  }

  @Test
  void editsAreServedWhenWaitReturns() throws IOException {
    assertThat(
            runCommand("records", "set", domain, "www", "A", "192.0.2.1", "--ttl", "77", "--wait")
                .requireOutput())
        .contains("version 2 is saved and live on 1 of 1 edge nodes");
    assertThat(queryAddresses("www")).containsExactly("192.0.2.1");

    runCommand("records", "add", domain, "WWW." + domain, "A", "192.0.2.2", "--wait")
        .requireOutput();
    assertThat(queryAddresses("www")).containsExactlyInAnyOrder("192.0.2.1", "192.0.2.2");
    assertThat(runJson("records", "list", domain, "--name", "www").path("ttl").asInt())
        .isEqualTo(77);

    runCommand("records", "delete", domain, "www", "A", "--wait").requireOutput();
    assertThat(queryAddresses("www")).isEmpty();
  }

  @Test
  void keepsConcurrentEditsOfTheSameRRset() throws IOException {
    for (int ttl = 1; ttl <= 10; ttl++) {
      String ttlFlag = "--ttl=" + ttl;
      runConcurrently(
          4,
          index ->
              runCommand(
                  "records",
                  "set",
                  domain,
                  "www",
                  "A",
                  "192.0.2.0",
                  index == 0 ? ttlFlag : "--json"));

      assertThat(runJson("records", "list", domain).path("ttl").asInt()).isEqualTo(ttl);
    }

    runConcurrently(
        16, index -> runCommand("records", "add", domain, "www", "A", "192.0.2." + index));

    assertThat(runJson("records", "list", domain).path("records")).hasSize(16);
  }

  @Test
  void resolvesTargetWithoutDotAgainstZone() throws IOException {
    runCommand("records", "set", domain, "@", "mx", "1 @", "2 mail", "3 mail.other.test")
        .requireOutput();

    assertThat(runJson("records", "list", domain).path("records"))
        .map(JsonNode::asText)
        .containsExactly("1 " + domain + ".", "2 mail." + domain + ".", "3 mail.other.test.");
  }

  @Test
  void resolvesNamesWithoutDotInEveryPosition() throws IOException {
    for (String record :
        List.of(
            "HTTPS 1 host port=8443",
            "TYPE64 0 host",
            "NAPTR 1 2 \"s\" \"a b\" \"\" host",
            "AFSDB 1 host",
            "KX 1 host",
            "RP host host",
            "CNAME host")) {
      String[] parts = record.split(" ", 2);
      runCommand("records", "set", domain, parts[0], parts[0], parts[1].replace("host", "7"))
          .requireOutput();
      assertThat(runJson("records", "list", domain, "--name", parts[0]).at("/records/0").asText())
          .isEqualTo(parts[1].replace("host", "7." + domain + "."));
    }
  }

  @Test
  void refusesAnEmptyQuotedTarget() {
    assertFailure(runCommand("records", "set", domain, "x", "CNAME", "\"\""), 1, "CNAME");
    assertFailure(runCommand("records", "set", domain, "y", "MX", "1 \"\""), 1, "MX");
  }

  @Test
  void refusesEmptyArguments() throws IOException {
    String token = runJson("tokens", "create", account, "--description=").path("token").asText();
    String tokenFlag = "--token-file=" + Files.writeString(directory.resolve("token"), token);

    assertFailure(runCommand("zones", "delete", "", "--yes", tokenFlag), 2, "ZONE is empty");
    assertFailure(runCommand("records", "delete", domain, "", "A"), 2, "NAME is empty");
    assertFailure(runCommand("records", "list", domain, "--type", ""), 2, "--type is empty");
    assertFailure(runCommand("tokens", "create", account, "--zone-id=,"), 2, "--zone-id is empty");
    assertFailure(
        runCommand("tokens", "create", account, "--read-only="), 2, "--read-only is empty");
    assertFailure(
        runCommand("zones", "import", domain, "-", "--dry-run="), 2, "--dry-run is empty");
    runCommand("zones", "show", domain, "--no-progress").requireOutput();
  }

  @Test
  void refusesAValueThatStartsLikeTheHelpOrVersionOption() throws Exception {
    for (String value : List.of("-hXYZ", "-VXYZ")) {
      assertThat(runCommand("records", "add", domain, "dash", "TXT", value).exitCode())
          .isEqualTo(2);
      assertThat(runCommand("records", "add", domain, "dash", "TXT", "first", value).exitCode())
          .isEqualTo(2);
    }
    List<String> command =
        Commands.concatenate(
            Installation.createSablewireCommand(),
            List.of("records", "add", "--dir=" + cluster.getDirectory()),
            List.of(domain, "dash", "TXT", "--", "-hXYZ"));
    CommandResult.runProgram(command, "").requireOutput();
    assertThat(runCommand("records", "list", domain).requireOutput()).contains("-hXYZ");
  }

  @Test
  void refusesTextThatTheLocaleCouldNotDecode() {
    String text = "caf" + Character.toString(0xFFFD);
    assertFailure(runCommand("records", "set", domain, "@", "TXT", text), 2, "UTF-8 locale");
  }

  @Test
  void failsIfItsOutputCannotBeWritten() throws Exception {
    List<String> command =
        Commands.concatenate(
            List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"),
            Installation.createSablewireCommand(),
            List.of("tokens", "create", account, "--dir=" + cluster.getDirectory()));
    assertFailure(CommandResult.runProgram(command, ""), 1, "standard output");
  }

  @Test
  void exportKeepsThePermissionsOfTheFileThatItReplaces() throws IOException {
    Path file = Files.createTempFile(directory, "private", ".zone");
    runCommand("zones", "export", domain, file.toString()).requireOutput();
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void refusesUnquotedTextWithSpaces() {
    assertFailure(
        runCommand("records", "set", domain, "@", "TXT", "v=spf1 -all"), 1, "double quotes");
  }

  @Test
  void printsImportWarnings() throws IOException {
    Path file =
        Files.writeString(directory.resolve("in.zone"), "www." + domain + " 60 A 192.0.2.1\n");

    assertThat(runCommand("zones", "import", domain, file.toString()).errors())
        .startsWith("warning: line 1: ");
    assertFailure(runCommand("zones", "import", domain, file + ".missing"), 1, "No such file");
  }

  @Test
  void settingValuesAreTyped() throws IOException {
    runCommand(
            "settings",
            "set",
            domain,
            "min_ttl=60",
            "flatten_cnames=TRUE",
            "nameservers=a.example, b.example",
            "description=42")
        .requireOutput();
    assertThat(runJson("settings", "show", domain).toString())
        .contains(
            "\"min_ttl\":60",
            "\"flatten_cnames\":true",
            "[\"a.example.\",\"b.example.\"]",
            "\"description\":\"42\"");
    assertFailure(runCommand("settings", "set", domain, "min_ttl=soon"), 1, "min_ttl");
    assertFailure(runCommand("settings", "set", domain, "minttl=1"), 2, "Unknown setting minttl");
  }

  @Test
  void resetsASettingWithNull() throws IOException {
    JsonNode defaults = runJson("settings", "show", domain);
    runCommand("settings", "set", domain, "nameservers=a.example").requireOutput();
    runCommand("settings", "set", domain, "nameservers=null").requireOutput();
    assertThat(runJson("settings", "show", domain)).isEqualTo(defaults);
  }

  @Test
  void explainSavesNothing() throws IOException {
    JsonNode edit = runJson("explain", "set", domain, "www", "A", "192.0.2.1");
    assertThat(edit.path("scope").asText()).isEqualTo("names");
    assertThat(edit.path("keys_written").asInt()).isEqualTo(1);
    assertThat(runCommand("explain", "settings", domain, "ns_ttl=5").requireOutput())
        .contains("apex_and_metadata");
    runCommand("explain", "status", domain, "active", "--allow-takeover").requireOutput();
    assertThat(runJson("zones", "show", domain).path("version").asInt()).isEqualTo(1);
  }

  @Test
  void exportedFileImportsWithoutWritingKeys() throws IOException {
    Path file =
        Files.write(
            directory.resolve("in.zone"),
            IntStream.range(0, 2500).mapToObj(i -> "host" + i + " 60 A 192.0.2.1").toList());
    CommandResult imported =
        runCommand("zones", "import", domain, file.toString(), "--wait", "--progress");
    assertThat(imported.requireOutput()).contains("Imported 2500 records");
    assertThat(imported.errors()).contains("uploading");
    assertThat(runCommand("records", "list", domain, "--type", "A", "--json").requireOutput())
        .hasLineCount(2500);

    String exported = directory.resolve("out.zone").toString();
    runCommand("zones", "export", domain, exported).requireOutput();
    runCommand("zones", "import", domain, exported, "--wait").requireOutput();
    assertThat(runJson("zones", "builds", domain).path("keys_written").asInt(-1)).isZero();

    Files.writeString(file, "a 60 A 192.0.2.1\nb 60 A nonsense\n");
    assertFailure(runCommand("zones", "import", domain, file.toString()), 1, "line 2");
    assertThat(queryAddresses("host7")).containsExactly("192.0.2.1");
  }

  @Test
  void deletionNeedsConfirmationAndOneMatchingZone() throws IOException {
    assertFailure(runCommand("zones", "delete", domain), 2, "--yes");
    String otherId =
        runJson("zones", "create", domain, "--account", "other-" + account).path("id").asText();
    assertFailure(runCommand("zones", "delete", domain, "--yes"), 2, otherId);
    runCommand("zones", "delete", otherId, "--yes", "--wait").requireOutput();
    assertThat(runJson("zones", "show", domain).path("account").asText()).isEqualTo(account);
    assertFailure(runCommand("accept-history", domain, "--yes"), 1, "has not forked");
  }

  @Test
  void tokenWorksUntilRevoked() throws IOException {
    JsonNode token = runJson("tokens", "create", account, "--description", "deploy job");
    String tokenFile =
        Files.writeString(directory.resolve("token"), token.path("token").asText() + "\r\n")
            .toString();
    String url = cluster.readFile().apiUrls().getFirst();
    assertThat(runCommand("zones", "list", "--url", url, "--token-file", tokenFile).requireOutput())
        .hasLineCount(2)
        .contains(account);
    assertThat(runCommand("tokens", "list", account).requireOutput()).contains("deploy job");

    runCommand("tokens", "revoke", account, token.path("id").asText()).requireOutput();
    assertFailure(runCommand("zones", "list", "--token-file", tokenFile), 1, "status=401");
    assertFailure(runCommand("zones", "list", "--url", url), 2, "--url needs --token-file");
  }

  @Test
  void bashLoadsTheCompletionScript() throws IOException, InterruptedException {
    String script = CommandResult.runSablewire("completion").requireOutput();
    String completion =
        "\nCOMP_WORDS=(sablewire zones imp); COMP_CWORD=2; COMP_LINE='sablewire zones imp'; _complete_sablewire; echo ${COMPREPLY[*]}\n";
    assertThat(
            CommandResult.runProgram(List.of("bash"), script + completion).requireOutput().strip())
        .isEqualTo("import imports import-status");
  }

  private static void runConcurrently(int commandCount, IntFunction<CommandResult> command) {
    try (ExecutorService executor = Executors.newFixedThreadPool(commandCount)) {
      IntStream.range(0, commandCount)
          .mapToObj(index -> CompletableFuture.supplyAsync(() -> command.apply(index), executor))
          .toList()
          .forEach(result -> result.join().requireOutput());
    }
  }

  private static void assertFailure(CommandResult result, int exitCode, String message) {
    assertThat(result.errors()).hasLineCount(1).containsIgnoringCase(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
  }

  private List<String> queryAddresses(String label) {
    DnsProbe probe = new DnsProbe(cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());
    return DnsQueries.queryRdata(probe, label + "." + domain, Type.A);
  }

  /** Returns the first JSON value that the command prints. */
  private JsonNode runJson(String... arguments) throws IOException {
    return new ObjectMapper()
        .readTree(runCommand(ObjectArrays.concat(arguments, "--json")).requireOutput());
  }

  private CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] directory = {"--dir", cluster.getDirectory().toString()};
    int exitCode =
        Parsers.createParser(SablewireCommand.class)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(ObjectArrays.concat(arguments, directory, String.class));
    return new CommandResult(exitCode, output.toString().strip(), errors.toString().strip());
  }
}

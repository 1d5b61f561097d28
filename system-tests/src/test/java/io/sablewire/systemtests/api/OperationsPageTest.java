package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.security.auth.module.UnixSystem;
import io.sablewire.benchmarks.system.Programs;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.launcher.node.Commands;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.BlockedImages;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestShard;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.File;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Drives the operations page in headless Chromium, against a cluster with a relay. */
@TestMethodOrder(MethodOrderer.MethodName.class) // The first test counts all builds.
class OperationsPageTest {
  private static TestCluster cluster;
  private static RawClient operator;
  private static ChromeDriver browser;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    cluster =
        TestCluster.start(
            "--small", "--edges=2", "--root-edges=1", "--set=builder:image-threshold=10");
    operator = RawClient.createOperator(cluster, 0);
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.findProgram("chromium", "chromium"))
            .addArguments(
                "--headless",
                "--window-size=1400,1200",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-first-run",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(
                    new File(Programs.findProgram("chromedriver", "chromium-driver")))
                .build(),
            options);
  }

  @AfterAll
  static void stopBrowserAndCluster() {
    try (TestCluster _ = cluster) {
      browser.quit();
    }
  }

  @BeforeEach
  void openPage() {
    browser.get(operator.url() + "/operations");
    browser.executeScript("sessionStorage.clear()");
    browser.navigate().refresh();
  }

  @Test
  void showsNoDataWithoutOperatorToken() {
    submitText("token", "wrong€");
    waitForText("error", "only ASCII");
    submitText("token", "wrong-token");
    waitForText("error", "unknown, expired or revoked");
    submitText("token", operator.createCustomer("customer").token());
    waitForText("error", "Only an operator token");

    assertThat(browser.findElement(By.id("dashboard")).isDisplayed()).isFalse();
    assertThat(browser.getPageSource()).doesNotContain("edge-1");
  }

  @Test
  void removesTheFiguresAtSignOut() {
    submitText("token", operator.token());
    waitForText("edges", "edge-1");

    browser.findElement(By.id("sign-out")).click();

    assertThat(browser.findElement(By.id("edges")).getDomProperty("textContent")).isEmpty();
  }

  @Test
  void showsLiveFiguresAndFailures() throws Exception {
    TestZone zone = operator.createZone("<img/src=x>.test", "shop", "active");
    operator.waitUntilInSync(
        zone, operator.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.1")).expectStatus(200));
    browser.manage().logs().get(LogType.BROWSER);

    submitText("token", operator.token());

    waitForText("propagation", "p99\n[\\d.,]+ ms");
    waitForText("build-mix", "names 1 ");
    waitForText("edges", "edge-1 serving .*\n└─ edge-2 serving");
    waitForText("partitions", "\n15 0 builder-1");
    waitForText("flagged-zones", "None");
    submitText("zone-query", zone.name());
    waitForText(
        "builds",
        "<img/src=x>.test. .*\n.*\nnames edit_records 1 → 2 1 1 1 \\d+/\\d+/\\d+.* [\\d,]+ ms");
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();

    waitForText("imports", "None");
    try (Socket upload =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(operator.url()).getPort())) {
      String head =
          "PUT %s/zonefile HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n";
      upload
          .getOutputStream()
          .write(head.formatted(zone.getPath(), operator.token()).getBytes(US_ASCII));
      waitForText("imports", "<img/src=x>.test. \\d+ reading");
    }
    waitForText("imports", "None");

    BlockedImages blocked = new BlockedImages(cluster, "edge-1");
    TestZone oversized = importLargeZone();
    waitForText(
        "flagged-zones", oversized.name() + ". .* delayed [\\d.]+% .*does not fit one batch");
    operator.send("DELETE", oversized.getPath(), "").expectStatus(200);
    blocked.close();

    cluster.killNode("edge-2");
    forkHistory(zone);
    JsonNode forked =
        operator.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.2")).expectStatus(200);

    waitForText("edges", "edge-2 unreachable");
    waitForText("flagged-zones", "shop failed .*History forked");
    Files.write(Path.of("target", "operations.png"), browser.getScreenshotAs(OutputType.BYTES));
    String changePath = zone.getPath() + "/changes/" + forked.get("version");
    assertThat(operator.get(changePath).body().get("status").asText()).isEqualTo("failed");

    String acceptPath =
        "/v1/domains/" + ApiClient.escapePathSegment(zone.name()) + "/accept-history";
    JsonNode status =
        operator.waitUntilInSync(zone, operator.send("POST", acceptPath, "").expectStatus(202));

    assertThat(status.toString())
        .contains("\"edges_in_sync\":1,\"edges_total\":2,\"edges_unreachable\":1");
    waitForText("flagged-zones", "None");
    waitForText("builds", "full an operator accepted");
    operator.get("/v1/cluster").expectStatus(200);
  }

  @Test
  void showsTheStageAtWhichChangesWait() throws Exception {
    TestZone zone = operator.createZone();
    submitText("token", operator.token());
    waitForText("stages", "database ok .*\nchange log ok .*\nbuilders ok .*\nedge nodes ok");

    cluster.stopNode("builder-1");
    try {
      waitForText(
          "stages", "builders stalled .* in \\d+ partitions; 16 partitions have no builder");
      operator.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.1")).expectStatus(200);
      waitForText("stall", "^Changes have waited at the builders for [\\d.]+ s.$");
      waitForText("stages", "builders stalled .* Changes wait in [1-9]\\d* partitions");
      waitForText("propagation", "p99\nstalled");
      Files.write(Path.of("target", "stall.png"), browser.getScreenshotAs(OutputType.BYTES));
    } finally {
      cluster.startNode("builder-1");
    }
    waitForText("stall", "^$");

    for (var entry : Map.of("log-1", "change log", "database-1", "database").entrySet()) {
      List<Long> pids = new TestShard(cluster).listPids(List.of(entry.getKey()));
      Commands.sendSignal("STOP", pids);
      try {
        waitForText("stall", "Changes have waited at the " + entry.getValue() + " for [\\d.]+ s");
        // The frozen source does not stop the page's other sections.
        String updateTime = browser.findElement(By.id("update-time")).getText();
        waitForText("update-time", "^(?!" + Pattern.quote(updateTime) + ")");
      } finally {
        Commands.sendSignal("CONT", pids);
      }
      waitForText("stall", "^$");
    }
  }

  @Test
  void staysSignedOutWhileTheApiNodeHangs() throws Exception {
    submitText("token", operator.token());
    waitForText("imports", "None");
    List<Long> pids = new TestShard(cluster).listPids(List.of("api-1"));
    countRequests();
    Commands.sendSignal("STOP", pids);
    try {
      waitForScript("return openRequestCount >= 2");
      browser.findElement(By.id("sign-out")).click();
      submitText("token", operator.token());
      waitForText("error", "Cannot sign in");
    } finally {
      Commands.sendSignal("CONT", pids);
    }
    waitForScript("return openRequestCount === 0");

    assertThat(browser.findElement(By.id("sign-in")).isDisplayed()).isTrue();
    assertThat(browser.findElement(By.id("imports")).getDomProperty("textContent")).isEmpty();
  }

  @Test
  void usesTheActiveZoneOfANameAndKeepsTheSelection() {
    for (int index = 0; index < 11; index++) {
      operator.createZone("contested.test", "rival-" + index, "pending");
    }
    TestZone active = operator.createZone("contested.test", "holder", "active");
    submitText("token", operator.token());
    submitText("zone-query", "contested.test");
    waitForText("builds", "(?s)^contested.test. \\(account holder, active.*2 more zones");

    browser.executeScript("location.hash = arguments[0]", active.id());
    waitForText("builds", "^Zone " + active.id());
    assertThat(browser.findElement(By.id("zone-query")).getDomProperty("value"))
        .isEqualTo(active.id());

    browser.executeScript("getSelection().selectAllChildren(document.querySelector('#builds h3'))");
    operator.patchRRsets(active, formatRRset("www.~", "A", "192.0.2.1")).expectStatus(200);
    waitForText("builds", "edit_records");
    assertThat(browser.executeScript("return getSelection().toString()"))
        .isEqualTo("Zone " + active.id());
  }

  @Test
  void timesABuildUntilARootHasAppliedIt() throws Exception {
    TestZone zone = operator.createZone();
    operator.waitUntilInSync(
        zone, operator.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.1")).expectStatus(200));
    List<Long> pids = new TestShard(cluster).listPids(List.of("log-1"));
    CompletableFuture<?> edit;
    Instant resumeTime;
    Commands.sendSignal("STOP", pids);
    try {
      edit =
          CompletableFuture.runAsync(
              () -> operator.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.2")));
      await().atMost(TestCluster.TIMEOUT).until(() -> operator.getVersion(zone) == 3);
      Thread.sleep(1000);
      resumeTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    } finally {
      Commands.sendSignal("CONT", pids);
    }
    edit.join();

    JsonNode build =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> operator.get(zone.getPath() + "/builds").body().at("/builds/0"),
                newest -> newest.path("to_version").asLong() == 3);
    assertThat(Instant.parse(build.get("applied_at").asText())).isAfterOrEqualTo(resumeTime);
  }

  private static void countRequests() {
    browser.executeScript(
        """
        const send = fetch;
        window.openRequestCount = 0;
        window.fetch = (...parameters) => {
          openRequestCount++;
          return send(...parameters).finally(() => openRequestCount--);
        };
        """);
  }

  private static void waitForScript(String script) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> browser.executeScript(script), Boolean.TRUE::equals);
  }

  private static TestZone importLargeZone() {
    TestZone zone = operator.createZone();
    operator
        .send("PUT", zone.getPath() + "/zonefile", "$GENERATE 1-5000 host$ 300 A 192.0.2.1\n")
        .expectStatus(200);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> operator.get(zone.getPath() + "/changes/2").body().get("status").asText(),
            "delayed"::equals);
    return zone;
  }

  /** Gives the domain's latest version another token, as a restore and a later write would. */
  private static void forkHistory(TestZone zone) throws Exception {
    try (ZoneDatabase database = ZoneDatabase.open(cluster.readFile().databaseUrls());
        Connection connection = database.getShards().getFirst().getPrimaryConnection();
        PreparedStatement statement =
            connection.prepareStatement("UPDATE domains SET history_token = 1 WHERE name = ?")) {
      statement.setString(1, zone.name() + ".");
      assertThat(statement.executeUpdate()).isEqualTo(1);
    }
  }

  private static void submitText(String inputId, String text) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> browser.findElement(By.id(inputId)).isDisplayed());
    browser.findElement(By.id(inputId)).sendKeys(text, Keys.ENTER);
  }

  private static void waitForText(String elementId, String pattern) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id(elementId)).getText())
                    .containsPattern(pattern));
  }
}

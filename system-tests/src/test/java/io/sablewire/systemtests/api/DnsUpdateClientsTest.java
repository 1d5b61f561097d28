package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified third-party clients. Every address that they use is a loopback one of this test. */
class DnsUpdateClientsTest {
  private static final Path OPENTOFU_DIRECTORY =
      Path.of(System.getProperty("sablewire.home"), "dist", "opentofu").toAbsolutePath();
  private final UpdateTarget target = UpdateTarget.create();
  private final TestZone zone = target.zone();
  @TempDir Path directory;

  /** Pebble, the ACME test server, validates the challenge against the edge node. */
  @Test
  void issuesWildcardCertificateWithCertbot() throws Exception {
    UpdateTarget key = createChallengeKey();
    Files.writeString(
        directory.resolve("rfc2136.ini"),
        """
        dns_rfc2136_server = %s
        dns_rfc2136_port = %d
        dns_rfc2136_name = %s
        dns_rfc2136_secret = %s
        dns_rfc2136_algorithm = HMAC-SHA256
        """
            .formatted(key.getHost(), key.address().getPort(), key.keyName(), key.secret()));
    try (PortRange ports = PortRange.reserve()) {
      Process pebble = startPebble(ports.getBasePort());
      try {
        runCommand(
            ("REQUESTS_CA_BUNDLE=certificate.pem certbot certonly --server https://127.0.0.1:%d/dir"
                    + " -n --agree-tos --register-unsafely-without-email --config-dir config"
                    + " --work-dir work --logs-dir logs --dns-rfc2136 --dns-rfc2136-credentials"
                    + " rfc2136.ini --dns-rfc2136-propagation-seconds 15 -d %s -d *.%2$s")
                .formatted(ports.getBasePort(), zone.name()));
      } finally {
        pebble.destroyForcibly().waitFor();
      }
    }

    assertThat(
            runCommand(
                "openssl x509 -noout -ext subjectAltName -in config/live/%s/cert.pem"
                    .formatted(zone.name())))
        .contains("DNS:*." + zone.name());
    // Two challenges were added and removed.
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(5);
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  /** With these flags, lego asks no name server but the edge node. */
  @Test
  void issuesCertificateWithLego() throws Exception {
    UpdateTarget key = createChallengeKey();
    String edgeAddress = CLUSTER.readFile().findNodes(Role.EDGE).getFirst().dnsAddress();
    try (PortRange ports = PortRange.reserve()) {
      Process pebble = startPebble(ports.getBasePort());
      try {
        runCommand(
            ("LEGO_CA_CERTIFICATES=certificate.pem RFC2136_NAMESERVER=%s:%d RFC2136_TSIG_KEY=%s"
                    + " RFC2136_TSIG_SECRET=%s RFC2136_TSIG_ALGORITHM=hmac-sha256. RFC2136_POLLING_INTERVAL=15"
                    + " lego --server https://127.0.0.1:%d/dir --accept-tos --email a@example.test --path lego"
                    + " --dns rfc2136 --dns.resolvers %s --dns.disable-cp -d %s run")
                .formatted(
                    key.getHost(),
                    key.address().getPort(),
                    key.keyName(),
                    key.secret(),
                    ports.getBasePort(),
                    edgeAddress,
                    zone.name()));
      } finally {
        pebble.destroyForcibly().waitFor();
      }
    }

    assertThat(directory.resolve("lego/certificates/%s.crt".formatted(zone.name())))
        .isNotEmptyFile();
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(3);
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  @Test
  void createsUpdatesAndDestroysRecordsWithOpenTofu() throws Exception {
    assumeTrue(Files.exists(OPENTOFU_DIRECTORY), "scripts/install-test-tools.sh needs micromamba");
    Files.createSymbolicLink(directory.resolve("opentofu"), OPENTOFU_DIRECTORY);
    Files.writeString(
        directory.resolve("main.tf"),
        """
        terraform {
          required_providers {
            dns = { source = "registry.terraform.io/hashicorp/dns" }
          }
        }
        variable "address" { default = "192.0.2.1" }
        provider "dns" {
          update {
            server        = "%s"
            port          = %d
            timeout       = "2m"
            key_name      = "%s"
            key_algorithm = "hmac-sha256"
            key_secret    = "%s"
          }
        }
        resource "dns_a_record_set" "www" {
          zone      = "~."
          name      = "www"
          addresses = [var.address, "192.0.2.9"]
        }
        resource "dns_cname_record" "alias" {
          zone  = "~."
          name  = "alias"
          cname = "target.test."
        }
        resource "dns_txt_record_set" "apex" {
          zone = "~."
          txt  = ["v=spf1 -all"]
        }
        resource "dns_ns_record_set" "child" {
          zone        = "~."
          name        = "child"
          nameservers = ["ns.test."]
        }
        """
            .formatted(
                target.getHost(), target.address().getPort(), target.keyName(), target.secret())
            .replace("~", zone.name()));
    // With -plugin-dir, OpenTofu contacts no registry.
    runCommand("opentofu/bin/tofu init -plugin-dir=opentofu/plugins");

    runCommand("opentofu/bin/tofu apply -auto-approve");
    runCommand("opentofu/bin/tofu plan -detailed-exitcode");
    runCommand("opentofu/bin/tofu apply -auto-approve -var address=192.0.2.2");

    assertThat(OPERATOR.listRRsets(zone))
        .containsExactly(
            "~ 3600 TXT \"v=spf1 -all\"",
            "alias.~ 3600 CNAME target.test.",
            "child.~ 3600 NS ns.test.",
            "www.~ 3600 A 192.0.2.2,192.0.2.9");
    runCommand("opentofu/bin/tofu destroy -auto-approve");
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  private UpdateTarget createChallengeKey() {
    return UpdateTarget.create(
        zone,
        "{'zone_ids':['%s'],'names':['_acme-challenge.~'],'types':['TXT']}".formatted(zone.id()));
  }

  private Process startPebble(int port) throws Exception {
    runCommand(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=pebble"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem");

    Files.writeString(
        directory.resolve("pebble.json"),
        """
        {"pebble": {"listenAddress": "127.0.0.1:%d", "certificate": "certificate.pem", "privateKey": "key.pem"}}
        """
            .formatted(port));
    Path logFile = directory.resolve("pebble.log");
    String edgeAddress = CLUSTER.readFile().findNodes(Role.EDGE).getFirst().dnsAddress();
    ProcessBuilder builder =
        new ProcessBuilder("pebble", "-config", "pebble.json", "-dnsserver", edgeAddress)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().putAll(Map.of("PEBBLE_VA_NOSLEEP", "1", "PEBBLE_WFE_NONCEREJECT", "0"));
    Process process = builder.start();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> !process.isAlive() || Files.readString(logFile).contains("Listening on"));
    return process;
  }

  /** Runs words that are separated by spaces, without a shell, in the temporary directory. */
  private String runCommand(String words) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "-i",
                "-C",
                directory.toString(),
                "PATH=/usr/bin:/bin",
                "HOME=" + directory,
                "CHECKPOINT_DISABLE=1"));
    command.addAll(Splitter.on(' ').splitToList(words));
    return CommandResult.runProgram(command, "").requireOutput();
  }
}

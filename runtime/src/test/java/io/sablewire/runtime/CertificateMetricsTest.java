package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateMetricsTest {
  @TempDir Path directory;

  @Test
  void exportsTheEarliestExpiryOfTheChainAndTheLatestOfTheAuthorities() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("all.pem"),
            createKeyAndCertificate(90) + createKeyAndCertificate(10));
    PrometheusRegistry registry = new PrometheusRegistry();

    CertificateMetrics.registerMetrics(Optional.of(new TlsFiles(file, file, file)), registry);

    Map<String, Double> remainingDays = new HashMap<>();
    for (var point : ((GaugeSnapshot) registry.scrape().get(0)).getDataPoints()) {
      remainingDays.put(
          point.getLabels().get("certificate"),
          (point.getValue() - (double) Instant.now().getEpochSecond()) / 86_400);
    }
    assertThat(remainingDays.get("node")).isCloseTo(10, within(0.1));
    assertThat(remainingDays.get("authority")).isCloseTo(90, within(0.1));
  }

  private static String createKeyAndCertificate(int validityDays) throws Exception {
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
            + " -keyout - -days "
            + validityDays;
    Process process = new ProcessBuilder(command.split(" ", -1)).start();
    String pem = new String(process.getInputStream().readAllBytes(), US_ASCII);
    assertThat(process.waitFor()).isZero();
    return pem;
  }
}

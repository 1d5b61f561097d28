package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Exports when the certificates that a node loaded at its start expire. */
final class CertificateMetrics {
  /** A file may hold the private key too, which {@link CertificateFactory} refuses. */
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

  private CertificateMetrics() {}

  /** Returns a setter for the expiry of the brokers' certificates. */
  static DoubleConsumer registerMetrics(Optional<TlsFiles> tls, PrometheusRegistry registry) {
    Gauge expiry =
        Gauge.builder()
            .name("sablewire_tls_expiry_timestamp_seconds")
            .help(
                "When the node's certificate chain, its authority or a broker's expires; +Inf without TLS")
            .labelNames("certificate")
            .register(registry);
    expiry
        .labelValues("node")
        .set(
            tls.map(files -> readExpiryTimes(files.certificate()).getMin())
                .orElse(Double.POSITIVE_INFINITY));
    // A bundle may still list an authority that has been replaced.
    expiry
        .labelValues("authority")
        .set(
            tls.map(files -> readExpiryTimes(files.certificateAuthority()).getMax())
                .orElse(Double.POSITIVE_INFINITY));
    return time -> expiry.labelValues("broker").set(time);
  }

  /** Returns the ends of the validity of the certificates in {@code file}, in epoch seconds. */
  private static DoubleSummaryStatistics readExpiryTimes(Path file) {
    DoubleSummaryStatistics times = new DoubleSummaryStatistics();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (Matcher block = CERTIFICATE.matcher(Files.readString(file, ISO_8859_1));
          block.find(); ) {
        X509Certificate certificate =
            (X509Certificate)
                factory.generateCertificate(
                    new ByteArrayInputStream(block.group().getBytes(ISO_8859_1)));
        times.accept((double) certificate.getNotAfter().toInstant().getEpochSecond());
      }
    } catch (IOException | CertificateException e) {
      throw new UsageException("Cannot read the certificates in %s: %s", file, e);
    }
    if (times.getCount() == 0) {
      throw new UsageException("TLS file %s holds no PEM certificate", file);
    }
    return times;
  }
}

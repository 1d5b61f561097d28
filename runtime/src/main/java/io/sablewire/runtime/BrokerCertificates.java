package io.sablewire.runtime;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.DoubleConsumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.apache.kafka.clients.CommonClientConfigs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads when the certificates that the bootstrap brokers present expire. A broker keeps the one
 * that it loaded at its start, and exports no metric.
 */
final class BrokerCertificates {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerCertificates.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);
  private static final int TIMEOUT_MILLIS = 2_000;

  private final List<String> addresses;

  /** A broker that does not answer keeps its last value. */
  private final Map<String, Long> expiryTimes = new HashMap<>();

  BrokerCertificates(Properties client) {
    boolean usesTls =
        client
            .getProperty(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "")
            .matches("(?i).*SSL\\s*");
    addresses =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(
                usesTls ? client.getProperty(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG) : "");
  }

  /** Runs until the thread is interrupted. */
  void runChecks(DoubleConsumer listener) throws InterruptedException, GeneralSecurityException {
    while (true) {
      listener.accept(readEarliestExpiry());
      Thread.sleep(expiryTimes.size() < addresses.size() ? RETRY_INTERVAL : CHECK_INTERVAL);
    }
  }

  /** Returns epoch seconds, or infinity if no certificate is known. */
  double readEarliestExpiry() throws GeneralSecurityException {
    for (String address : addresses) {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {new ExpiryRecorder(address)}, null);
      try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket()) {
        HostAndPort server = HostAndPort.fromString(address).withDefaultPort(0);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.connect(new InetSocketAddress(server.getHost(), server.getPort()), TIMEOUT_MILLIS);
        socket.startHandshake();
      } catch (IOException | IllegalArgumentException e) {
        LOG.debug("The handshake with broker={} has ended: {}", address, e.toString());
      }
    }
    return expiryTimes.values().stream()
        .mapToDouble(Long::doubleValue)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Trusts no certificate, so every handshake ends once it has shown one. */
  private final class ExpiryRecorder implements X509TrustManager {
    private final String address;

    ExpiryRecorder(String address) {
      this.address = address;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      expiryTimes.put(address, chain[0].getNotAfter().toInstant().getEpochSecond());
      throw new CertificateException("Only the certificate's expiry is read");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("No client is trusted");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}

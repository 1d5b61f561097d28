package io.sablewire.runtime;

import io.vertx.core.Vertx;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;

/** A node's PEM certificate chain and private key, and the certificate authority that it trusts. */
public record TlsFiles(Path certificate, Path privateKey, Path certificateAuthority) {
  public TlsFiles {
    for (Path file : List.of(certificate, privateKey, certificateAuthority)) {
      if (!Files.isReadable(file)) {
        throw new UsageException("Cannot read TLS file %s", file);
      }
    }
  }

  PemKeyCertOptions createKeyOptions() {
    return new PemKeyCertOptions()
        .setCertPath(certificate.toString())
        .setKeyPath(privateKey.toString());
  }

  /**
   * Netty's own PEM reader would load 700 classes of Bouncy Castle, which delays a node's start.
   */
  public KeyManagerFactory readKeyManagers(Vertx vertx) {
    try {
      return createKeyOptions().getKeyManagerFactory(vertx);
    } catch (Exception e) {
      throw new UsageException(
          "Cannot load --tls-certificate=%s and --tls-private-key=%s: %s",
          certificate, privateKey, e);
    }
  }

  /** Returns the options with which a Vert.x client trusts the certificate authority. */
  public PemTrustOptions createTrustOptions() {
    return new PemTrustOptions().addCertPath(certificateAuthority.toString());
  }
}

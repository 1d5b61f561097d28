package io.sablewire.runtime;

import io.vertx.core.net.PemTrustOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node's PEM certificate chain and private key, and the certificate authority that it trusts. */
public record TlsFiles(Path certificate, Path privateKey, Path certificateAuthority) {
  public TlsFiles {
    for (Path file : List.of(certificate, privateKey, certificateAuthority)) {
      if (!Files.isReadable(file)) {
        throw new UsageException("Cannot read TLS file %s", file);
      }
    }
  }

  /** Returns the options with which a Vert.x client trusts the certificate authority. */
  public PemTrustOptions createTrustOptions() {
    return new PemTrustOptions().addCertPath(certificateAuthority.toString());
  }
}

package io.sablewire.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;

/** The PEM files of a self-signed certificate for {@link #HOST}. */
public record TestCertificate(String certificatePath, String keyPath) {
  static final String HOST = "127.0.0.1";

  public static TestCertificate createCertificate(Path directory) throws Exception {
    String certificate = directory.resolve("certificate.pem").toString();
    String key = directory.resolve("key.pem").toString();
    Process openssl =
        new ProcessBuilder(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=api",
                "-addext",
                "subjectAltName=IP:" + HOST,
                "-keyout",
                key,
                "-out",
                certificate)
            .start();
    assertThat(openssl.waitFor()).isZero();
    return new TestCertificate(certificate, key);
  }
}

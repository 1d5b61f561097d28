package io.sablewire.launcher.node;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** Issues the certificates of a cluster's nodes. */
public final class TlsCredentials {
  public static final String KAFKA_CONFIG_FILE = "kafka-client.properties";

  private final CertificateAuthority authority;
  private final CertificateAuthority coordinatorAuthority;

  /** Reads or creates the authorities in {@code secrets}, and writes the Kafka client file. */
  public TlsCredentials(Path secrets) throws IOException, GeneralSecurityException {
    authority = CertificateAuthority.readOrCreate(secrets, "");
    coordinatorAuthority =
        CertificateAuthority.readOrCreate(secrets, NodeContext.COORDINATOR_PREFIX);
    PrivateFiles.writeProperties(
        secrets.resolve(KAFKA_CONFIG_FILE),
        KafkaDriver.createSecurityProperties(
                secrets.resolve(NodeContext.AUTHORITY_FILE),
                Secret.KAFKA_PASSWORD.readValue(secrets))
            .entrySet());
  }

  /** Writes new keys and certificates for {@code node}. */
  public void issueCertificates(NodeSpec node, Path nodeDirectory)
      throws IOException, GeneralSecurityException {
    authority.issueCertificate(node, nodeDirectory);
    if (node.role() == Role.COORDINATOR || node.role() == Role.DATABASE) {
      coordinatorAuthority.issueCertificate(node, nodeDirectory);
    }
  }
}

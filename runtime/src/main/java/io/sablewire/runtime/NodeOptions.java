package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that every node role shares. */
public final class NodeOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      parameterConsumer = ConfigFile.class,
      description = "File of 'flag = value' lines. Flags on the command line override it.")
  @Nullable Path configFile;

  @Option(names = "--name", required = true, description = "Node name, unique in the cluster.")
  String name;

  @Option(
      names = "--admin-listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address of /health, /ready, /metrics and the operator endpoints.")
  HostAndPort adminAddress;

  @Option(
      names = "--operator-token-sha256",
      paramLabel = "HEX",
      description = "SHA-256 hash of the operator token.")
  @Nullable String operatorTokenHash;

  @Option(
      names = "--cluster-token-file",
      paramLabel = "FILE",
      description = "File that holds the token for store RPC and replication.")
  @Nullable Path clusterTokenFile;

  @Option(
      names = SecretCipher.FLAG,
      paramLabel = "FILE",
      description = "File of the keys that encrypt stored secrets. Required on API nodes.")
  @Nullable Path encryptionKeyFile;

  @Option(
      names = SecretCipher.DNSSEC_FLAG,
      paramLabel = "FILE",
      description = "File of the keys that decrypt DNSSEC keys. Required on edge nodes.")
  @Nullable Path dnssecKeyFile;

  @Option(names = "--tls-certificate", paramLabel = "FILE", description = "PEM certificate chain.")
  @Nullable Path tlsCertificate;

  @Option(names = "--tls-private-key", paramLabel = "FILE", description = "PEM PKCS #8 key.")
  @Nullable Path tlsPrivateKey;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "PEM certificate of the authority that signed the nodes' certificates.")
  @Nullable Path tlsCa;

  @Option(
      names = "--allow-insecure",
      description = "Allow listeners without TLS on non-loopback addresses.")
  boolean allowInsecure;

  public String getName() {
    return name;
  }

  public HostAndPort getAdminAddress() {
    return adminAddress;
  }

  public TokenHash getOperatorTokenHash() {
    return TokenHash.parse("--operator-token-sha256", operatorTokenHash);
  }

  public Token readClusterToken() {
    return Token.read("--cluster-token-file", clusterTokenFile);
  }

  public SecretCipher readSecretCipher() {
    return SecretCipher.readKeyFile(encryptionKeyFile);
  }

  public SecretCipher readDnssecCipher() {
    return SecretCipher.readDnssecKeyFile(dnssecKeyFile);
  }

  /** Returns the TLS files, if any. With them, all listeners and store connections use TLS. */
  public Optional<TlsFiles> getTlsFiles() {
    if (tlsCertificate == null && tlsPrivateKey == null && tlsCa == null) {
      return Optional.empty();
    }
    if (tlsCertificate == null || tlsPrivateKey == null || tlsCa == null) {
      throw new UsageException("--tls-certificate, --tls-private-key and --tls-ca must all be set");
    }
    return Optional.of(new TlsFiles(tlsCertificate, tlsPrivateKey, tlsCa));
  }

  /** Throws if {@code address} would expose a plaintext listener without an explicit opt-out. */
  public void checkListenAddress(String flag, HostAndPort address) {
    if (allowInsecure || getTlsFiles().isPresent()) {
      return;
    }
    try {
      if (!InetAddress.getByName(address.getHost()).isLoopbackAddress()) {
        throw new UsageException(
            "%s=%s is not a loopback address: set --tls-certificate, --tls-private-key and --tls-ca, or --allow-insecure",
            flag, address);
      }
    } catch (UnknownHostException e) {
      throw new UsageException("Cannot resolve %s=%s: %s", flag, address, e);
    }
  }
}

package io.sablewire.launcher.node;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNamesBuilder;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A private certificate authority.
 *
 * @param filePrefix distinguishes the files of several authorities in one directory
 */
record CertificateAuthority(String filePrefix, PrivateKey key, X509CertificateHolder certificate) {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration NODE_VALIDITY = Duration.ofDays(730);
  private static final SecureRandom RANDOM = new SecureRandom();

  static CertificateAuthority readOrCreate(Path directory, String filePrefix)
      throws IOException, GeneralSecurityException {
    Path keyFile = directory.resolve(filePrefix + "ca-key.pem");
    Path certificateFile = directory.resolve(filePrefix + NodeContext.AUTHORITY_FILE);
    if (!Files.exists(certificateFile)) {
      KeyPair keys = generateKeyPair();
      X500Name name = new X500Name("CN=sablewire-" + filePrefix + "ca");
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      PrivateFiles.write(keyFile, encodePem(new JcaPKCS8Generator(keys.getPrivate(), null)));
      PrivateFiles.write(certificateFile, encodePem(signCertificate(builder, keys.getPrivate())));
    }
    return new CertificateAuthority(
        filePrefix,
        new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(keyFile)),
        (X509CertificateHolder) readPem(certificateFile));
  }

  /** Writes a new key and certificate for {@code node}'s host, and the authority's certificate. */
  void issueCertificate(NodeSpec node, Path nodeDirectory)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    int nameType =
        InetAddresses.isInetAddress(node.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
    GeneralNamesBuilder names =
        new GeneralNamesBuilder().addName(new GeneralName(nameType, node.host()));
    if (node.host().equals(ClusterLayout.LOOPBACK_HOST)) {
      // Clients often connect to this address by this name.
      names.addName(new GeneralName(GeneralName.dNSName, "localhost"));
    }
    X500Name subject = new X500Name("CN=" + node.name());
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), subject, keys.getPublic(), NODE_VALIDITY)
            .addExtension(Extension.subjectAlternativeName, false, names.build())
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate));
    PrivateFiles.write(
        nodeDirectory.resolve(filePrefix + NodeContext.IDENTITY_FILE),
        encodePem(new JcaPKCS8Generator(keys.getPrivate(), null))
            + encodePem(signCertificate(builder, key)));
    PrivateFiles.write(
        nodeDirectory.resolve(filePrefix + NodeContext.AUTHORITY_FILE), encodePem(certificate));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    // Backdated for hosts whose clocks are behind.
    Date start = Date.from(Instant.now().minus(Duration.ofDays(1)));
    Date end = Date.from(Instant.now().plus(validity));
    return new JcaX509v3CertificateBuilder(
            issuer, new BigInteger(127, RANDOM), start, end, subject, publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String encodePem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static Object readPem(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }
}
